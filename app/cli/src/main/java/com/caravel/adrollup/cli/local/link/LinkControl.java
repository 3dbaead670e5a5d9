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
    Map<String, ProxyConfig.Route> routes = new TreeMap<>();
    config.routes().forEach(route -> routes.put(route.site() + '/' + route.targetAddress(), route));
    Map<String, String> addresses = new TreeMap<>();
    for (NodeSpec peer : topology.nodes()) {
      if (peer.role() != node.role()) {
        String site =
            topology
                .getGroupOfNode(node.role() == NodeRole.SITE ? node.name() : peer.name())
                .site();
        ProxyConfig.Route route =
            routes.computeIfAbsent(
                site + '/' + peer.rpcAddress(),
                _ ->
                    new ProxyConfig.Route(
                        portAllocator.getAsInt(), site, peer.rpcAddress(), peer.role()));
        addresses.put(
            peer.name(),
            InetAddress.getLoopbackAddress().getHostAddress() + ':' + route.listenPort());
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

  public LinkConditions getConditions(String site) throws IOException {
    return ProxyConfig.read(configFile).getConditions(site);
  }

  /** Changes the link of site. The change is in effect on return, and outlasts restarts. */
  public void updateConditions(String site, UnaryOperator<LinkConditions> change)
      throws IOException {
    FileLocks.runExclusively(
        Path.of(configFile + ".lock"),
        () -> {
          ProxyConfig config = ProxyConfig.read(configFile);
          List<String> sites =
              config.routes().stream().map(ProxyConfig.Route::site).distinct().toList();
          if (!sites.contains(site)) {
            throw new IllegalArgumentException(
                "The cluster has no site '%s'. Its sites are %s".formatted(site, sites));
          }
          Map<String, LinkConditions> conditions = new TreeMap<>(config.conditionsBySite());
          conditions.put(site, change.apply(config.getConditions(site)));
          applyConfig(new ProxyConfig(config.controlPort(), config.routes(), conditions));
        });
  }

  /**
   * Returns the bytes that each site's link has carried, in both directions, since the proxy
   * started.
   */
  public Map<String, Long> fetchByteCounts() throws IOException {
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), ProxyConfig.read(configFile).controlPort())) {
      socket.setSoTimeout(CONTROL_TIMEOUT_MS);
      return Json.MAPPER.readValue(
          socket.getInputStream(), new TypeReference<Map<String, Long>>() {});
    }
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
