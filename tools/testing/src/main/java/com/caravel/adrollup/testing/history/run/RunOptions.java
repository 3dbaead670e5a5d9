package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.testing.history.record.DeclaredFields;
import com.caravel.adrollup.testing.history.record.Mechanism;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command-line options of a run. */
public final class RunOptions {
  @Option(
      names = "--data-dir",
      required = true,
      description = "A new directory for the cluster, whose disks the run damages.")
  Path dataDirectory = Path.of("");

  @Option(
      names = "--deployed",
      description =
          "Use the running, empty cluster that 'adrollup init' created in --data-dir. You inject"
              + " the faults, and pause the replicas that the run names at its end.")
  boolean deployed;

  @Option(
      names = "--writer",
      description =
          "With 'record --deployed', only send writes, as further writer number 1 to 127 of a run.")
  int writer;

  @Option(
      names = "--import",
      paramLabel = "FILE",
      description =
          "A further writer's history. After the load, the run waits up to 5 minutes for FILE, so rename it to that name once it is complete.")
  List<Path> writerHistories = new ArrayList<>();

  @Option(
      names = "--max-clock-offset",
      description = "How far a node's clock may differ from this machine's. Default: 0s.")
  Duration maxClockOffset = Duration.ZERO;

  @Option(
      names = "--resume",
      description = "Continue an interrupted run's cluster and history, as after a power loss.")
  boolean resume;

  @Option(
      names = "--duration",
      description = "Minimum duration of the load, which also outlasts the faults. Default: 60s.")
  Duration duration = Duration.ofMinutes(1);

  @Option(names = "--event-rate", description = "New events per second. Default: 2000.")
  int eventsPerSecond = 2000;

  @Option(
      names = "--max-final-event-rate",
      description =
          "Limit on --event-rate after --duration, while faults and commands finish. It saves"
              + " disk space. Default: none.")
  int maxFinalEventsPerSecond = Integer.MAX_VALUE;

  @Option(names = "--query-rate", description = "Rounds of 4 or 5 queries per second. Default: 10.")
  int queriesPerSecond = 10;

  @Option(
      names = "--max-lag",
      description =
          "A local cluster's max_lag, which also scales the faults' length. Default: 15s.")
  Duration maxLag = Duration.ofSeconds(15);

  @Option(
      names = "--fault-interval",
      description = "Mean time between faults in each site group and shard. Default: 5s.")
  Duration faultInterval = Duration.ofSeconds(5);

  @Option(
      names = "--closed-day-events",
      description =
          "Events to load into closed days first. Above 0, the run adds backfills, corrupt files,"
              + " an archive, backups, exports and statements, and fails unless each mechanism"
              + " ran. That needs about 4000000, two shards and a --duration of 90s. Default: 0.")
  int closedDayEventCount;

  @Option(
      names = "--backfill-share",
      description = "With --closed-day-events, the backfills' share of the load. Default: 0.125.")
  double backfillShare = 0.125;

  @Option(
      names = "--start",
      description = "Time before which the load does not start, to align it with external faults.")
  Instant startTime = Instant.EPOCH;

  @Option(
      names = "--zone-faults",
      description =
          "Instead of the random faults, cut off, pause, kill and destroy one zone after another."
              + " It needs --closed-day-events, and --zones for 'adrollup local up'.")
  boolean zoneFaults;

  @Option(names = "--no-faults", description = "Inject no faults, for use with external ones.")
  boolean faultsDisabled;

  @Option(
      names = "--whole-shard-faults",
      description = "Replace each fault of a shard by SIGKILL of all its replicas.")
  boolean wholeShardFaults;

  @Option(
      names = "--command",
      description =
          "Space-separated adrollup arguments, such as 'topology split-shard 0', which may be in double quotes. Each command starts after a quarter of --duration and is repeated until it succeeds.")
  List<String> commands = new ArrayList<>();

  @Option(
      names = "--declare-fields",
      arity = "0..1",
      fallbackValue = "NARROW",
      paramLabel = "NARROW|WIDE",
      description =
          "Declare fields after a quarter of --duration, and then send them: a dimension and an"
              + " amount, or 40 dimensions, 10 types and 8 amounts.")
  DeclaredFields declaredFields = DeclaredFields.NONE;

  @Option(names = "--seed", description = "Seeds the events, queries and faults. Default: random.")
  long seed = new Random().nextLong();

  @Parameters(
      paramLabel = "UP_OPTION",
      description = "After --, options for 'adrollup local up', such as --shards 2 --tls.")
  List<String> clusterArguments = new ArrayList<>();

  boolean hasClosedDays() {
    return closedDayEventCount > 0;
  }

  void sleepUntilStart() throws InterruptedException {
    Thread.sleep(Math.max(0, startTime.toEpochMilli() - System.currentTimeMillis()));
  }

  List<Mechanism> listRequiredMechanisms(boolean hasSqlPorts) {
    Set<Mechanism> mechanisms =
        EnumSet.of(
            Mechanism.COLUMNAR_WRITE,
            Mechanism.HTTP2_WRITE,
            Mechanism.CHANGE_FEED,
            Mechanism.SQL_QUERY);
    if (deployed || zoneFaults) {
      if (hasClosedDays()) {
        Collections.addAll(
            mechanisms,
            Mechanism.TABLE_SCAN,
            Mechanism.CONSTANT_DAY_REPORT,
            Mechanism.EXPORT,
            Mechanism.STATEMENT_ADJUSTMENT);
      }
    } else if (hasClosedDays()) {
      mechanisms.addAll(
          EnumSet.complementOf(EnumSet.of(Mechanism.DECLARED_REPORT, Mechanism.WIRE_QUERY)));
    } else {
      mechanisms.add(Mechanism.STRIPED_QUERY);
    }
    if (declaredFields != DeclaredFields.NONE) {
      mechanisms.add(Mechanism.DECLARED_REPORT);
    }
    if (hasSqlPorts) {
      mechanisms.add(Mechanism.WIRE_QUERY);
    }
    return List.copyOf(mechanisms);
  }
}
