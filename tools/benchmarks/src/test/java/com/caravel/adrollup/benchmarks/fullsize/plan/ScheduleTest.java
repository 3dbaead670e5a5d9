package com.caravel.adrollup.benchmarks.fullsize.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final long START_MS = 1_800_000_000_000L;

  private static Deployment createDeployment(int siteCount, int shardCount) {
    List<String> lines = new ArrayList<>(List.of("# A comment", ""));
    IntStream.range(0, 3 * siteCount)
        .forEach(index -> lines.add("site%d host".formatted(index / 3)));
    for (String zone : List.of("x", "y", "z")) {
      lines.addAll(Collections.nCopies(shardCount, "central:%s host 9000 9001".formatted(zone)));
    }
    lines.add("client host");
    return new Deployment(1, "test", Machine.parseHosts(lines), Map.of(), "", "");
  }

  @Test
  void defaultPlanSlowsFiveShardsAndTwoSitesWithinTwentyEightMinutes() throws IOException {
    Schedule schedule =
        new Schedule(createDeployment(6, 16), Plan.parseText(Plan.readDefaultText()), START_MS);
    assertThat(schedule.getEndMs() - START_MS).isLessThanOrEqualTo(28 * 60_000);
    assertThat(
            schedule.getFaults().stream()
                .filter(
                    fault -> schedule.getPhase(fault.phaseIndex()).name().equals("slow machines"))
                .map(fault -> fault.machine().index() / 3))
        .hasSize(7)
        .doesNotHaveDuplicates();
    Schedule.TimedFault fault = schedule.getFaults().getFirst();
    assertThat(schedule.isHealthy(fault.machine(), START_MS, fault.startMs() - 1)).isTrue();
    assertThat(schedule.isHealthy(fault.machine(), START_MS, fault.startMs())).isFalse();
  }

  @Test
  void scaledPlanFitsSmallClusterAndEveryBatchHasOneOwner() throws IOException {
    Plan plan = Plan.parseText(Plan.readDefaultText()).scaleLoad(0.01, 0.1, 0.1);
    assertThat(Plan.parseText(Json.MAPPER.writeValueAsString(plan))).isEqualTo(plan);
    Deployment deployment = createDeployment(2, 1);
    for (EventStream stream : new Schedule(deployment, plan, START_MS).getStreams()) {
      assertThat(
              deployment.machines().stream()
                  .flatMapToLong(machine -> LongStream.of(stream.listBatches(machine)))
                  .sorted()
                  .toArray())
          .isEqualTo(LongStream.range(0, stream.delivery().getBatchCount()).toArray());
    }
  }

  @Test
  void faultOfAZoneAffectsExactlyItsMachines() throws IOException {
    Plan plan = Plan.parseText(Files.readString(Path.of("plans/zones.json")));
    Schedule schedule = new Schedule(createDeployment(6, 4), plan, START_MS);
    long timeMs = schedule.getFaults().getFirst().startMs();
    assertThat(schedule.getDeployment().machines())
        .filteredOn(machine -> !schedule.isHealthy(machine, timeMs, timeMs))
        .extracting(Machine::name)
        .containsExactly("central-1", "central-2", "central-3", "central-4");
  }

  @Test
  void oneMachineCopiesOnlyTheReplayedStream() throws IOException {
    Plan plan = Plan.parseText(Files.readString(Path.of("plans/replay.json")));
    Schedule schedule = new Schedule(createDeployment(6, 4), plan, START_MS);
    List<Long> copiedCounts = new ArrayList<>();
    for (Machine machine : schedule.getDeployment().machines()) {
      schedule.getStreams().stream()
          .filter(stream -> schedule.isCopySender(machine, stream))
          .forEach(stream -> copiedCounts.add(stream.getEventCount()));
    }
    assertThat(copiedCounts).containsExactly(3_000_000_000L);
  }

  @Test
  void invalidPlanIsRefused() throws IOException {
    String text = Plan.readDefaultText();
    assertThatThrownBy(() -> Plan.parseText(text.replace("\"factor\": 3", "\"factr\": 3")))
        .hasMessageContaining("factor=0.0 of target=central:1");
    assertThatThrownBy(() -> Plan.parseText(text.replace("\"selection\"", "\"selektion\"")))
        .hasMessageContaining("selektion");
    assertThatThrownBy(
            () -> Plan.parseText(text.replace("\"start_second\": 2", "\"start_second\": 99")))
        .hasMessageContaining("outlasts phase=paused central");
    Plan plan = Plan.parseText(text.replace("central:4\"", "replica:4\""));
    assertThatThrownBy(() -> new Schedule(createDeployment(1, 1), plan, START_MS))
        .hasMessageContaining("target=replica:4");
  }
}
