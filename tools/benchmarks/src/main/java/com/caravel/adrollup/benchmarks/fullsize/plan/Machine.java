package com.caravel.adrollup.benchmarks.fullsize.plan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One line of the hosts file.
 *
 * @param site a site's name, {@code central} or {@code client}
 * @param zone a central machine's zone, or null
 * @param progressPort the port on which a site machine publishes its progress in bulk loads
 */
public record Machine(
    int index,
    String name,
    String site,
    @Nullable String zone,
    String host,
    int httpPort,
    int rpcPort,
    int progressPort) {
  private static final int DEFAULT_HTTP_PORT = 7443;
  private static final int DEFAULT_RPC_PORT = 7444;

  /** Site and central machines run a node. A client machine only sends reports. */
  public enum Role {
    SITE,
    CENTRAL,
    CLIENT;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Parses lines of the form {@code SITE[:ZONE] HOST [HTTP_PORT RPC_PORT [PROGRESS_PORT]]}. */
  public static List<Machine> parseHosts(List<String> lines) {
    List<Machine> machines = new ArrayList<>();
    Map<String, Integer> countsBySite = new HashMap<>();
    for (String line : lines) {
      String[] fields = splitFields(line);
      if (fields.length == 0) {
        continue;
      }
      if (fields.length != 2 && fields.length != 4 && fields.length != 5) {
        throw new IllegalArgumentException(
            "line='%s' is not SITE HOST [HTTP_PORT RPC_PORT [PROGRESS_PORT]]".formatted(line));
      }
      String site = fields[0].replaceFirst(":.*", "");
      int rpcPort = fields.length > 2 ? Integer.parseInt(fields[3]) : DEFAULT_RPC_PORT;
      machines.add(
          new Machine(
              machines.size(),
              site + "-" + countsBySite.merge(site, 1, Integer::sum),
              site,
              fields[0].equals(site) ? null : fields[0].substring(site.length() + 1),
              fields[1],
              fields.length > 2 ? Integer.parseInt(fields[2]) : DEFAULT_HTTP_PORT,
              rpcPort,
              fields.length > 4 ? Integer.parseInt(fields[4]) : rpcPort + 1));
    }
    return List.copyOf(machines);
  }

  /** Returns the part of a hosts file's lines that {@code adrollup init} reads. */
  public static List<String> selectNodeLines(List<String> lines) {
    return lines.stream()
        .map(Machine::splitFields)
        .filter(fields -> fields.length > 0 && !fields[0].equals(Role.CLIENT.getLabel()))
        .map(fields -> Stream.of(fields).limit(4).collect(Collectors.joining(" ")))
        .toList();
  }

  public Role getRole() {
    return switch (site) {
      case "central" -> Role.CENTRAL;
      case "client" -> Role.CLIENT;
      default -> Role.SITE;
    };
  }

  private static String[] splitFields(String line) {
    String text = line.replaceFirst("#.*", "").strip();
    return text.isEmpty() ? new String[0] : text.split("\\s+", -1);
  }
}
