package com.caravel.adrollup.cli.topology;

import com.caravel.adrollup.cli.connection.DirectoryOption;
import com.caravel.adrollup.cli.connection.OperatorConnections;
import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code adrollup site}. */
@Command(
    name = "site",
    description = "Operates a site directly, while it is cut off from the central nodes.")
public final class SiteCommand {
  private static final String INSTALLATION_PATH = "/v1/topology/installation";

  @Command(
      name = "extend-outage",
      description = "Lets a site accept events beyond max_outage, as long as its disks have room.")
  void extendOutage(
      @Mixin DirectoryOption directoryOption,
      @Parameters(paramLabel = "SITE", description = "The site's name.") String site,
      @Parameters(paramLabel = "DURATION", description = "From now, such as 12h.") String duration)
      throws IOException, InterruptedException {
    callGroups(
        directoryOption.getDirectory(), site, "/v1/outage-extension", Map.of("duration", duration));
  }

  @Command(
      name = "push-topology",
      description = "Gives a site the published topology, with its revocations and settings.")
  void pushTopology(
      @Mixin DirectoryOption directoryOption,
      @Parameters(paramLabel = "SITE", description = "The site's name.") String site)
      throws IOException, InterruptedException {
    ClusterDirectory directory = directoryOption.getDirectory();
    Topology topology = directory.readTopology();
    // The nodes of a retired group do not call each other, so each one needs the request.
    Map<String, List<NodeSpec>> retiredNodes = new TreeMap<>();
    topology.retiredGroups().stream()
        .filter(group -> group.site().equals(site))
        .flatMap(group -> group.nodes().stream())
        .forEach(node -> retiredNodes.put(node.name(), List.of(node)));
    if (retiredNodes.isEmpty() || topology.getSites().contains(site)) {
      installTopology(directory, site);
    } else {
      callTargets(directory, retiredNodes, INSTALLATION_PATH, topology);
    }
  }

  /** Gives each group of site the topology of directory. */
  public static void installTopology(ClusterDirectory directory, String site)
      throws IOException, InterruptedException {
    callGroups(directory, site, INSTALLATION_PATH, directory.readTopology());
  }

  /** Posts body to one node of each of the site's groups, which passes it on to its peers. */
  private static void callGroups(ClusterDirectory directory, String site, String path, Object body)
      throws IOException, InterruptedException {
    Topology topology = directory.readTopology();
    List<SiteGroup> groups =
        topology.groups().stream().filter(group -> group.site().equals(site)).toList();
    if (groups.isEmpty()) {
      throw new IllegalArgumentException(
          "Unknown SITE=%s; the sites are %s".formatted(site, topology.getSites()));
    }
    Map<String, List<NodeSpec>> nodesByGroup = new TreeMap<>();
    groups.forEach(
        group ->
            nodesByGroup.put(group.name(), group.nodes().stream().map(topology::getNode).toList()));
    callTargets(directory, nodesByGroup, path, body);
  }

  /** Posts body to one node of each value of nodesByTarget. */
  private static void callTargets(
      ClusterDirectory directory,
      Map<String, List<NodeSpec>> nodesByTarget,
      String path,
      Object body)
      throws IOException, InterruptedException {
    ApiRequest request =
        ApiRequest.of("POST", path).withJsonBody(Json.MAPPER.valueToTree(body)).asIdempotent();
    List<String> failures = new ArrayList<>();
    for (Map.Entry<String, List<NodeSpec>> target : nodesByTarget.entrySet()) {
      try (ApiClient client =
          new ApiClient(
              OperatorConnections.createConfig(directory, target.getValue(), Scope.SITE))) {
        System.out.printf("%s: %s%n", target.getKey(), client.sendRequest(request).getText());
      } catch (IOException e) {
        failures.add("%s: %s".formatted(target.getKey(), e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(String.join("; ", failures));
    }
  }
}
