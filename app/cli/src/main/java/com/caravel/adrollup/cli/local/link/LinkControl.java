package com.caravel.adrollup.cli.local.link;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.config.ConfigFiles;
import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Edits the link proxy's configuration, and applies it to the proxy if that is running. */
public record LinkControl(Path configFile) {
  private static final int CONTROL_TIMEOUT_MS = 30_000;

  /** Returns the proxy addresses through which node reaches the far side, adding missing routes. */
  public Map<String, String> assignPeerAddresses(
      Topology topology, NodeSpec node, IntSupplier portAllocator) throws IOException {
    ProxyConfig config =
        Files.exists(configFile)
            ? ProxyConfig.read(configFile)
            : new ProxyConfig(portAllocator.getAsInt(), List.of(), Map.of());
    // The keys have no port.
    Map<ProxyConfig.Route, ProxyConfig.Route> routes = new LinkedHashMap<>();
    config.routes().forEach(route -> routes.put(route.withListenPort(0), route));
    // The zone of node may be that of its predecessor.
    NodeSpec source = topology.getCurrentOrRetiredNode(node.name());
    Map<String, String> addresses = new TreeMap<>();
    for (NodeSpec peer : topology.nodes()) {
      if (peer.role() != source.role() || !peer.zone().equals(source.zone())) {
        ProxyConfig.Route route =
            routes.computeIfAbsent(
                describeRoute(topology, source, peer),
                key -> key.withListenPort(portAllocator.getAsInt()));
        addresses.put(
            peer.name(),
            InetAddress.getLoopbackAddress().getHostAddress() + ':' + route.listenPort());
      } else if (!peer.zone().isEmpty()) {
        // In a running node, this replaces the route to a peer that has moved into its zone.
        addresses.put(peer.name(), peer.rpcAddress());
      }
    }
    if (routes.size() > config.routes().size()) {
      applyConfig(
          new ProxyConfig(
              config.controlPort(), List.copyOf(routes.values()), config.conditionsBySite()));
    }
    return addresses;
  }

  /** Returns the ports that the configuration uses. */
  public List<Integer> getPorts() throws IOException {
    if (!Files.exists(configFile)) {
      return List.of();
    }
    ProxyConfig config = ProxyConfig.read(configFile);
    return Stream.concat(
            Stream.of(config.controlPort()),
            config.routes().stream().map(ProxyConfig.Route::listenPort))
        .toList();
  }

  public LinkConditions getConditions(String linkName) throws IOException {
    return ProxyConfig.read(configFile).getConditions(linkName);
  }

  /**
   * Changes the link of a site or zone. The change is in effect on return, and outlasts restarts.
   */
  public void updateConditions(String linkName, UnaryOperator<LinkConditions> change)
      throws IOException {
    FileLocks.runExclusively(
        Path.of(configFile + ".lock"),
        () -> {
          ProxyConfig config = ProxyConfig.read(configFile);
          if (!config.listLinkNames().contains(linkName)) {
            throw new IllegalArgumentException(
                "The cluster has no site or zone '%s'. It has %s"
                    .formatted(linkName, config.listLinkNames()));
          }
          Map<String, LinkConditions> conditions = new TreeMap<>(config.conditionsBySite());
          conditions.put(linkName, change.apply(config.getConditions(linkName)));
          applyConfig(new ProxyConfig(config.controlPort(), config.routes(), conditions));
        });
  }

  /**
   * Returns the bytes that each link has carried, in both directions, since the proxy started.
   * Those of a zone are its traffic with other zones.
   */
  public Map<String, Long> fetchByteCounts() throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), ProxyConfig.read(configFile).controlPort())) {
      socket.setSoTimeout(CONTROL_TIMEOUT_MS);
      return Json.MAPPER.readValue(
          socket.getInputStream(), new TypeReference<Map<String, Long>>() {});
    }
  }

  private static ProxyConfig.Route describeRoute(
      Topology topology, NodeSpec source, NodeSpec target) {
    NodeSpec siteNode = source.role() == NodeRole.SITE ? source : target;
    return new ProxyConfig.Route(
        0,
        siteNode.role() == NodeRole.SITE ? topology.getGroupOfNode(siteNode.name()).site() : null,
        target.rpcAddress(),
        target.role(),
        source.zone().isEmpty() ? null : source.zone(),
        target.zone().isEmpty() ? null : target.zone());
  }

  private void applyConfig(ProxyConfig config) throws IOException {
    ConfigFiles.writeJson(configFile, config);
    try {
      fetchByteCounts();
    } catch (ConnectException e) {
      // The proxy is not running, and reads the file when it starts.
    }
  }
}
