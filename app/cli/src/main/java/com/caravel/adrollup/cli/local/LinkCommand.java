package com.caravel.adrollup.cli.local;

import com.caravel.adrollup.cli.local.link.LinkConditions;
import com.caravel.adrollup.cli.local.link.LinkControl;
import com.caravel.adrollup.model.settings.Units;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code local link} commands. */
@Command(
    name = "link",
    description =
        "Controls the link of a site or a zone to all other nodes. Clients still reach its nodes.")
final class LinkCommand {
  @Command(name = "cut", description = "Cuts the link.")
  void cutLink(
      @Mixin DataDirectoryOption directory, @Parameters(paramLabel = "SITE|ZONE") String linkName)
      throws IOException {
    directory
        .openCluster()
        .getLinks()
        .updateConditions(linkName, conditions -> conditions.withCut(true));
  }

  @Command(name = "heal", description = "Ends a cut.")
  void healLink(
      @Mixin DataDirectoryOption directory, @Parameters(paramLabel = "SITE|ZONE") String linkName)
      throws IOException {
    directory
        .openCluster()
        .getLinks()
        .updateConditions(linkName, conditions -> conditions.withCut(false));
  }

  @Command(name = "set", description = "Replaces the link's latency and bandwidth limit.")
  void setLink(
      @Mixin DataDirectoryOption directory,
      @Parameters(paramLabel = "SITE|ZONE") String linkName,
      @Option(
              names = "--latency",
              paramLabel = "DURATION",
              defaultValue = "0",
              description = "Added round-trip time, such as 250ms. Default: none.")
          Duration latency,
      @Option(
              names = "--bandwidth",
              paramLabel = "SIZE",
              defaultValue = "0",
              description = "Bytes per second in each direction, such as 10MB. Default: no limit.")
          String bandwidth)
      throws IOException {
    long bytesPerSecond = Units.parseBytes(bandwidth);
    directory
        .openCluster()
        .getLinks()
        .updateConditions(
            linkName,
            conditions -> new LinkConditions(conditions.cut(), latency.toMillis(), bytesPerSecond));
  }

  @Command(
      name = "status",
      description = "Shows each link's conditions and the bytes that it has carried.")
  void printLinks(@Mixin DataDirectoryOption directory) throws IOException {
    LinkControl links = directory.openCluster().getLinks();
    for (var entry : links.fetchByteCounts().entrySet()) {
      LinkConditions conditions = links.getConditions(entry.getKey());
      System.out.printf(
          "%-14s %-3s latency=%dms bandwidth=%s bytes=%d%n",
          entry.getKey(),
          conditions.cut() ? "cut" : "up",
          conditions.roundTripMs(),
          conditions.bytesPerSecond() == 0 ? "unlimited" : conditions.bytesPerSecond() + "B/s",
          entry.getValue());
    }
  }
}
