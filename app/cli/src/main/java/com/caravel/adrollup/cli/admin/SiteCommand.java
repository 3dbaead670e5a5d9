package com.caravel.adrollup.cli.admin;

import com.caravel.adrollup.client.ApiClient;
import com.caravel.adrollup.client.ApiRequest;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.server.auth.Scope;
import com.caravel.adrollup.server.setup.ClusterDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code adrollup site}. */
@Command(
    name = "site",
    description = "Operates a site directly, while it is cut off from the central nodes.")
public final class SiteCommand {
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
    installTopology(directoryOption.getDirectory(), site);
  }

  /** Gives each group of site the topology of directory. */
  public static void installTopology(ClusterDirectory directory, String site)
      throws IOException, InterruptedException {
    callGroups(directory, site, "/v1/topology/installation", directory.readTopology());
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
    ApiRequest request =
        ApiRequest.of("POST", path).withJsonBody(Json.MAPPER.valueToTree(body)).asIdempotent();
    List<String> failures = new ArrayList<>();
    for (SiteGroup group : groups) {
      try (ApiClient client =
          new ApiClient(
              OperatorConnections.createConfig(
                  directory, group.nodes().stream().map(topology::getNode).toList(), Scope.SITE))) {
        System.out.printf("%s: %s%n", group.name(), client.sendRequest(request).getText());
      } catch (IOException e) {
        failures.add("group=%s: %s".formatted(group.name(), e.getMessage()));
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(String.join("; ", failures));
    }
  }
}
