package com.caravel.adrollup.benchmarks;

import com.caravel.adrollup.benchmarks.compare.CompareCommand;
import com.caravel.adrollup.benchmarks.fullsize.FullSizeCommand;
import com.caravel.adrollup.benchmarks.ingest.SmallRequestsCommand;
import com.caravel.adrollup.benchmarks.kafka.CompareKafkaCommand;
import com.caravel.adrollup.benchmarks.lifetime.LifetimeCommand;
import com.caravel.adrollup.benchmarks.run.RunCommand;
import com.caravel.adrollup.benchmarks.scale.ScaleCommand;
import com.caravel.adrollup.benchmarks.scenario.BackupBenchmark;
import com.caravel.adrollup.benchmarks.scenario.ScenarioCommand;
import com.caravel.adrollup.benchmarks.serving.ServingTablesCommand;
import com.caravel.adrollup.benchmarks.serving.SliceCommand;
import com.caravel.adrollup.benchmarks.shardday.IsolationCommand;
import com.caravel.adrollup.benchmarks.shardday.ShardDayCommand;
import com.caravel.adrollup.benchmarks.shardday.StripingCommand;
import com.caravel.adrollup.benchmarks.steady.SteadyCommand;
import com.caravel.adrollup.benchmarks.store.DictionaryCommand;
import com.caravel.adrollup.benchmarks.store.HistoryCommand;
import com.caravel.adrollup.benchmarks.store.ReplayCommand;
import com.caravel.adrollup.cli.Main;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code bin/benchmark}. */
@Command(
    name = "benchmark",
    description = "Measures adrollup under load.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    subcommands = {
      RunCommand.class,
      FullSizeCommand.class,
      ShardDayCommand.class,
      ServingTablesCommand.class,
      SliceCommand.class,
      DictionaryCommand.class,
      StripingCommand.class,
      IsolationCommand.class,
      ReplayCommand.class,
      HistoryCommand.class,
      LifetimeCommand.class,
      SteadyCommand.class,
      ScaleCommand.class,
      ScenarioCommand.class,
      BackupBenchmark.class,
      CompareCommand.class,
      CompareKafkaCommand.class,
      SmallRequestsCommand.class,
    })
public final class BenchmarkMain {
  private BenchmarkMain() {}

  public static void main(String[] arguments) {
    System.exit(Main.createCommandLine(new BenchmarkMain()).execute(arguments));
  }
}
