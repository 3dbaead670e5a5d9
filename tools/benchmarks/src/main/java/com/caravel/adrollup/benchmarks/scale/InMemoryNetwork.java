package com.caravel.adrollup.benchmarks.scale;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.Network;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Rpc;
import com.caravel.adrollup.transport.TopologyStore;
import com.caravel.adrollup.transport.system.LocalDisk;
import com.caravel.adrollup.workload.DeliveryPlan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Connects nodes within this process. Messages are encoded and copied, without sockets or TLS. */
public final class InMemoryNetwork {
  private final Topology topology;
  private final Map<String, Network.Receiver> receiversByNode = new ConcurrentHashMap<>();
  private final Set<String> pausedNodes = ConcurrentHashMap.newKeySet();

  public InMemoryNetwork(int shardCount, Settings settings) {
    topology =
        Topology.create(
            "benchmark",
            DeliveryPlan.SITES,
            shardCount,
            settings,
            (name, role) -> new NodeSpec(name, role, 1, name + ":1", "http://" + name));
  }

  public Topology getTopology() {
    return topology;
  }

  /** Drops all later requests from and to a node. */
  public void pauseNode(String name) {
    pausedNodes.add(name);
  }

  /** Returns the environment of the central node with nodeIndex, counted shard by shard. */
  public NodeEnvironment createEnvironment(int nodeIndex, EventLoop loop, Path directory)
      throws IOException {
    String name =
        topology
            .shards()
            .get(nodeIndex / Topology.REPLICATION_FACTOR)
            .replicas()
            .get(nodeIndex % Topology.REPLICATION_FACTOR);
    return createEnvironment(name, loop, directory);
  }

  public NodeEnvironment createEnvironment(String name, EventLoop loop, Path directory)
      throws IOException {
    Disk disk = new LocalDisk(Files.createDirectories(directory));
    TopologyStore topologyStore = TopologyStore.open(loop, disk, topology);
    Rpc rpc = new Rpc(name, 1, loop, new Port(name, receiversByNode, pausedNodes), topologyStore);
    return new NodeEnvironment(name, loop, Clock.SYSTEM, disk, rpc, topologyStore, new Random());
  }

  /** The halt action of an event loop whose node shares this process. */
  public static void exitWithFailure(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  private record Port(String name, Map<String, Receiver> receiversByNode, Set<String> pausedNodes)
      implements Network {
    @Override
    public CompletableFuture<ByteBuffer> send(
        String nodeName, Lane lane, List<ByteBuffer> request, long timeoutMs) {
      Receiver receiver = receiversByNode.get(nodeName);
      if (receiver == null || pausedNodes.contains(name) || pausedNodes.contains(nodeName)) {
        return new CompletableFuture<ByteBuffer>().orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
      }
      return receiver
          .receive(name, Message.concatenateBuffers(request))
          .thenApply(Message::concatenateBuffers);
    }

    @Override
    public void setReceiver(Receiver receiver) {
      receiversByNode.put(name, receiver);
    }
  }
}
