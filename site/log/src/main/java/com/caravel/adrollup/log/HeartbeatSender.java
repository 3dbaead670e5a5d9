package com.caravel.adrollup.log;

import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;

/**
 * Contacts the central site while no mirror polls this node. The node thereby learns that it was
 * removed, and the central site learns which batches a removed node stores. Event loop only.
 */
final class HeartbeatSender {
  private final NodeEnvironment environment;
  private final String groupName;
  private final LogStore store;
  private boolean polled;
  private long roundCount;

  HeartbeatSender(NodeEnvironment environment, String groupName, LogStore store) {
    this.environment = environment;
    this.groupName = groupName;
    this.store = store;
  }

  void start() {
    runRound();
  }

  /** Skips the next heartbeat, because a central node's request carried its topology version. */
  void recordCentralRequest() {
    polled = true;
  }

  private void runRound() {
    Message<LogProtocol.Heartbeat> heartbeat =
        Message.of(new LogProtocol.Heartbeat(store.getStored()));
    for (String nodeName : selectTargets()) {
      // After a failure, the next round tries again.
      var _ =
          environment
              .rpc()
              .call(
                  nodeName,
                  Lane.CONTROL,
                  LogProtocol.HEARTBEAT,
                  heartbeat,
                  LogProtocol.HEARTBEAT_INTERVAL_MS);
    }
    polled = false;
    roundCount++;
    environment.loop().schedule(LogProtocol.HEARTBEAT_INTERVAL_MS, this::runRound);
  }

  private List<String> selectTargets() {
    Topology topology = environment.topology();
    if (topology.findRetiredGroup(groupName) != null) {
      return topology.getCentralNodes().stream().map(NodeSpec::name).toList();
    }
    List<Shard> shards = topology.shards();
    return polled ? List.of() : shards.get(Math.floorMod(roundCount, shards.size())).replicas();
  }
}
