package com.caravel.adrollup.testing.simulation;

import com.caravel.adrollup.testing.simulation.SimulationRun.Result;
import com.caravel.adrollup.testing.simulation.billing.BillingRun;
import com.caravel.adrollup.testing.simulation.billing.ZoneRun;
import com.caravel.adrollup.testing.simulation.topology.OpenDayRun;
import com.caravel.adrollup.testing.simulation.topology.SchemaRun;
import com.caravel.adrollup.testing.simulation.topology.ServingRun;
import com.caravel.adrollup.testing.simulation.topology.SiteLossRun;
import com.caravel.adrollup.testing.simulation.topology.TierRun;
import com.caravel.adrollup.testing.simulation.topology.TopologyRun;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds on several threads. */
@Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Runs the deterministic simulation of the whole system.")
public final class SimulationMain implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL = 1_000;

  @Option(names = "--first-seed", description = "First seed.")
  long firstSeed = 1;

  @Option(
      names = "--seeds",
      description = "Number of seeds. With 1, a failure prints its faults and stack trace.")
  long seedCount = 1;

  @Option(names = "--threads", description = "Number of seeds that run at the same time.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", description = "Number of failed seeds at which the run stops.")
  long maxFailureCount = 20;

  @Option(
      names = "--topology-changes",
      description = "Also splits shards, replaces nodes, and adds and retires groups.")
  boolean changesTopology;

  @Option(
      names = "--tiers",
      description =
          "Turns the archive on, and splits shards, purges and expires rows. Overrides --topology-changes.")
  boolean usesTiers;

  @Option(
      names = "--site-loss",
      description = "Erases a site's disks, or restarts a removed site. Overrides the other modes.")
  boolean losesSite;

  @Option(
      names = "--sealing",
      description = "Writes in bursts, between which closed days are sealed. Overrides --tiers.")
  boolean sealsDays;

  @Option(
      names = "--damage",
      description = "Corrupts files on all replicas of a shard at once. Overrides --sealing.")
  boolean damagesFiles;

  @Option(
      names = "--serving",
      description =
          "Turns serving tables on, and seals days, splits shards, purges and expires rows. Overrides --sealing.")
  boolean usesServingTables;

  @Option(
      names = "--open-days",
      description =
          "Builds serving tables of open days under steady traffic, and splits shards, purges and expires rows. Overrides --serving.")
  boolean servesOpenDays;

  @Option(
      names = "--billing",
      description =
          "Creates statements, expires a day, reconciles and backs up. Overrides the other modes.")
  boolean bills;

  @Option(
      names = "--zones",
      description =
          "Fails one of three zones under reports and statements. Overrides the other modes.")
  boolean losesZone;

  @Option(
      names = "--schema",
      description =
          "Declares and uses fields in runs of four other modes. Overrides the other modes.")
  boolean declaresFields;

  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private long passedCount;
  private Result total = Result.ZERO;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulationMain()).execute(arguments));
  }

  @Override
  public Integer call() {
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) {
        executor.execute(this::runSeeds);
      }
    }
    System.out.printf(
        "passed=%d failed=%d elapsed_s=%d cpu_s=%d %s%n",
        passedCount,
        failureCount.get(),
        Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(),
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toSeconds(),
        total);
    return passedCount == seedCount ? 0 : 1;
  }

  private void runSeeds() {
    for (long index = startedCount.getAndIncrement();
        index < seedCount && failureCount.get() < maxFailureCount;
        index = startedCount.getAndIncrement()) {
      try {
        addResult(runSeed(firstSeed + index));
      } catch (AssertionError e) {
        failureCount.incrementAndGet();
        if (seedCount == 1) {
          e.printStackTrace(System.out);
        } else {
          System.out.println(
              "FAILED " + String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
        }
      }
    }
  }

  private Result runSeed(long seed) {
    if (losesZone) {
      return ZoneRun.runSeed(seed).result();
    } else if (bills) {
      return BillingRun.runSeed(seed).result();
    } else if (declaresFields) {
      return SchemaRun.runSeed(seed);
    } else if (losesSite) {
      return SiteLossRun.runSeed(seed);
    } else if (damagesFiles) {
      return DamageRun.runSeed(seed);
    } else if (servesOpenDays) {
      return OpenDayRun.runSeed(seed);
    } else if (usesServingTables) {
      return ServingRun.runSeed(seed);
    } else if (sealsDays) {
      return SealRun.runSeed(seed);
    } else if (usesTiers) {
      return TierRun.runSeed(seed);
    }
    return changesTopology ? TopologyRun.runSeed(seed) : SimulationRun.runSeed(seed);
  }

  private synchronized void addResult(Result result) {
    total = total.add(result);
    if (++passedCount % PROGRESS_INTERVAL == 0) {
      System.out.printf("%d of %d seeds passed%n", passedCount, seedCount);
    }
  }
}
