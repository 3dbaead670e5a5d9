package com.caravel.adrollup.cli.local.link;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The configuration file of the link proxy.
 *
 * @param controlPort a connection to it makes the proxy reload this file and report its counters
 */
record ProxyConfig(
    int controlPort, List<Route> routes, Map<String, LinkConditions> conditionsBySite) {
  /** Forwards the loopback port listenPort to targetAddress, over the link of site. */
  record Route(int listenPort, String site, String targetAddress, NodeRole targetRole) {}

  static ProxyConfig read(Path file) throws IOException {
    return Json.MAPPER.readValue(Files.readAllBytes(file), ProxyConfig.class);
  }

  LinkConditions getConditions(String site) {
    return conditionsBySite.getOrDefault(site, LinkConditions.UNRESTRICTED);
  }
}
