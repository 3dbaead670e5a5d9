package com.caravel.adrollup.testing.simulation;

import com.caravel.adrollup.log.LogSettings;
import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.model.settings.Setting;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.replica.ReplicaSettings;
import com.caravel.adrollup.simulation.Simulation;
import com.caravel.adrollup.store.StoreSettings;
import com.caravel.adrollup.testing.simulation.fault.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * The parameters that a seed selects. Each run enables only some faults, because a few kinds in
 * quick succession reach states that a uniform mix of all kinds does not.
 */
public record RunConfiguration(
    Topology topology, List<Fault> faults, int meanFaultIntervalMs, int faultPhaseMs) {
  /** Returns the configuration of seed, with a non-empty subset of availableFaults. */
  public static RunConfiguration draw(long seed, List<? extends Fault> availableFaults) {
    SplittableRandom random = new SplittableRandom(~seed);
    List<String> sites = random.nextBoolean() ? List.of("east") : List.of("east", "west");
    Topology topology =
        Simulation.createTopology(
            sites,
            random.nextInt(3) == 0 ? 2 : 1,
            drawSettings(random)
                .with(MirrorSettings.WORKER_MIN_SHARDS.key(), seed % 3 == 0 ? "1" : "100")
                .with(MirrorSettings.RATE_PER_CORE.key(), seed % 9 == 0 ? "1KiB" : "1B")
                .with(QuerySettings.STRIPED_QUERY_COST.key(), seed % 2 == 0 ? "0ms" : "1h"));
    List<Fault> faults = new ArrayList<>(availableFaults);
    Collections.shuffle(faults, random);
    int faultTypeCount =
        1 + random.nextInt(random.nextBoolean() ? faults.size() : Math.min(5, faults.size()));
    return new RunConfiguration(
        topology,
        List.copyOf(faults.subList(0, faultTypeCount)),
        random.nextInt(200, 2_000),
        random.nextInt(20) == 0 ? 45_000 : 10_000);
  }

  /** Returns this configuration with one shard, whose replicas divide the days of every report. */
  public RunConfiguration withOneStripedShard() {
    return new RunConfiguration(
        Simulation.createTopology(
            topology.getReportedGroups().stream().map(SiteGroup::site).toList(),
            1,
            topology.settings().with(QuerySettings.STRIPED_QUERY_COST.key(), "0ms")),
        faults,
        meanFaultIntervalMs,
        faultPhaseMs);
  }

  /** Small limits make a few hundred events seal, flush, compact, roll up and expire. */
  private static Settings drawSettings(RandomGenerator random) {
    Map<String, String> values = new TreeMap<>();
    BiConsumer<Setting<?>, List<String>> drawValue =
        (setting, choices) ->
            values.put(setting.key(), choices.get(random.nextInt(choices.size())));
    drawValue.accept(LogSettings.SEGMENT_SIZE, List.of("1B", "2KB", "16MB"));
    drawValue.accept(LogSettings.RETENTION, List.of("0s", "3s", "24h"));
    drawValue.accept(LogSettings.DISK_RESERVE, List.of("0B", "2KB"));
    drawValue.accept(LogSettings.MAX_PENDING_BYTES, List.of("2KB", "32MB"));
    drawValue.accept(LogSettings.SCRUB_INTERVAL, List.of("3s", "10s"));
    drawValue.accept(StoreSettings.FLUSH_INTERVAL, List.of("1s", "3s", "10s"));
    drawValue.accept(StoreSettings.MEMTABLE_ROWS, List.of("20", "100", "1000"));
    drawValue.accept(StoreSettings.SEGMENT_ROWS, List.of("100", "1000000"));
    // A new dictionary at every flush makes a run several times as costly, so it is rare.
    values.put(StoreSettings.DICTIONARY_SIZE.key(), random.nextInt(64) == 0 ? "16KB" : "16MB");
    drawValue.accept(StoreSettings.ROLLUP_MIN_ROWS, List.of("1", "16"));
    drawValue.accept(CommonSettings.MAX_LAG, List.of("5s", "15s"));
    drawValue.accept(MirrorSettings.CACHE_SIZE, List.of("64KiB", "64MiB"));
    drawValue.accept(ReplicaSettings.PEER_REPAIR_LAG, List.of("1s", "30m"));
    drawValue.accept(ReplicaSettings.HANDOFF_SIZE, List.of("0B", "256KiB", "64GiB"));
    drawValue.accept(ReplicaSettings.FOLD_MEMORY, List.of("64KiB", "64MiB"));
    return new Settings(values);
  }
}
