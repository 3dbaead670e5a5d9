package com.caravel.adrollup.benchmarks.fullsize.plan;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What {@code prepare} fixes for a run.
 *
 * @param release the name of the measured release's directory
 * @param siteJavaOptions JVM options that follow the defaults, as do centralJavaOptions
 */
public record Deployment(
    long seed,
    String release,
    List<Machine> machines,
    Map<String, String> settings,
    String siteJavaOptions,
    String centralJavaOptions) {
  public static final String FILE_NAME = "deployment.json";

  static final String ZONE_PREFIX = "zone:";

  private static final Pattern TARGET = Pattern.compile("(site|central):(\\d{1,6})");

  public Deployment {
    for (Machine.Role role : Machine.Role.values()) {
      Plan.checkValue(
          machines.stream().anyMatch(machine -> machine.getRole() == role),
          "The hosts file has no %s machine".formatted(role.getLabel()));
    }
  }

  public List<Machine> getMachines(Machine.Role role) {
    return machines.stream().filter(machine -> machine.getRole() == role).toList();
  }

  public List<Machine> getMachinesOfSite(String site) {
    return machines.stream().filter(machine -> machine.site().equals(site)).toList();
  }

  /** Returns the sites in the order of the hosts file, which is that of their traffic shares. */
  public List<String> getSites() {
    return getMachines(Machine.Role.SITE).stream().map(Machine::site).distinct().toList();
  }

  /** Resolves a target like {@link #findMachine}, or {@code zone:NAME} to that zone's machines. */
  public List<Machine> findMachines(String target) {
    if (!target.startsWith(ZONE_PREFIX)) {
      return List.of(findMachine(target));
    }
    List<Machine> members =
        machines.stream().filter(machine -> target.equals(ZONE_PREFIX + machine.zone())).toList();
    Plan.checkValue(!members.isEmpty(), "target=%s has no machines".formatted(target));
    return members;
  }

  /**
   * Resolves {@code site:INDEX} or {@code central:INDEX}. INDEX counts the machines of that role
   * from 0, and wraps around, so that one plan fits every size of cluster.
   */
  public Machine findMachine(String target) {
    Matcher matcher = TARGET.matcher(target);
    Plan.checkValue(
        matcher.matches(), "target=%s is not site:INDEX or central:INDEX".formatted(target));
    List<Machine> candidates =
        getMachines(Machine.Role.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)));
    return candidates.get(Integer.parseInt(matcher.group(2)) % candidates.size());
  }
}
