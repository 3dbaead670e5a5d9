package com.caravel.adrollup.cli.local.link;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file of the link proxy.
 *
 * @param controlPort a connection to it makes the proxy reload this file and report its counters
 * @param conditionsBySite by the name of a site or zone
 */
record ProxyConfig(
    int controlPort, List<Route> routes, Map<String, LinkConditions> conditionsBySite) {
  /**
   * Forwards the loopback port listenPort to targetAddress.
   *
   * @param site that of the source or the target, unless both are central nodes
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Route(
      int listenPort,
      @Nullable String site,
      String targetAddress,
      NodeRole targetRole,
      @Nullable String sourceZone,
      @Nullable String targetZone) {
    @Nullable String findSourceLink() {
      return site != null && targetRole == NodeRole.CENTRAL ? site : sourceZone;
    }

    @Nullable String findTargetLink() {
      return targetRole == NodeRole.SITE ? site : targetZone;
    }

    Route withListenPort(int port) {
      return new Route(port, site, targetAddress, targetRole, sourceZone, targetZone);
    }
  }

  static ProxyConfig read(Path file) throws IOException {
    return Json.MAPPER.readValue(Files.readAllBytes(file), ProxyConfig.class);
  }

  /** Returns the sites and zones that have a link. */
  List<String> listLinkNames() {
    return routes.stream()
        .flatMap(route -> Stream.of(route.findSourceLink(), route.findTargetLink()))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  LinkConditions getConditions(String linkName) {
    return conditionsBySite.getOrDefault(linkName, LinkConditions.UNRESTRICTED);
  }
}
