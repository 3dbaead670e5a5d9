package com.caravel.adrollup.serving.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.serving.shard.SealProtocol.ExportResponse;
import com.caravel.adrollup.simulation.SimulatedMachine;
import com.caravel.adrollup.simulation.Simulation;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageCacheTest {
  private static final int PAGE_COUNT = 4;

  private final Simulation simulation =
      new Simulation(1, Simulation.createTopology(List.of("east"), 1, Settings.DEFAULTS));
  private final SimulatedMachine machine = simulation.getMachine("central-1");
  private final PageCache cache = new PageCache(machine.start());
  private int readCount;

  @Test
  void partitionsShareOneReadWhoseFileEndsWithTheLastPage() {
    IntStream.of(2, 0, 3).forEach(this::checkPage);
    assertThat(machine.getDisk().getFileSizes())
        .anySatisfy((path, _) -> assertThat(path).startsWith("serving/"));

    checkPage(1);

    assertThat(readCount).isEqualTo(1);
    assertNoFile();
  }

  @Test
  void readsAgainForARetryAndOnAFullDisk() {
    IntStream.of(1, 1).forEach(this::checkPage);
    assertThat(readCount).isEqualTo(2);

    cache.clearPages();
    machine.getDisk().setTotalBytes(0);
    IntStream.range(0, PAGE_COUNT).forEach(this::checkPage);

    assertThat(readCount).isEqualTo(2 + PAGE_COUNT);
    assertNoFile();
  }

  @Test
  void deletesPagesThatNobodyFetches() {
    checkPage(0);

    simulation.runFor(Duration.ofMinutes(10).toMillis());

    assertNoFile();
  }

  private void checkPage(int index) {
    assertThat(simulation.await(cache.fetchPage("key", index, this::readPages)).payload())
        .isEqualTo(createPage(index));
  }

  private CompletableFuture<PageCache.Pages> readPages() {
    readCount++;
    return CompletableFuture.completedFuture(
        new PageCache.Pages(
            IntStream.range(0, PAGE_COUNT).mapToObj(PageCacheTest::createPage).toList(),
            new ExportResponse(null, 0, DigestMap.EMPTY)));
  }

  private void assertNoFile() {
    simulation.runFor(1_000);
    assertThat(machine.getDisk().getFileSizes().keySet())
        .noneMatch(path -> path.startsWith("serving/"));
  }

  private static ByteBuffer createPage(int index) {
    return StandardCharsets.UTF_8.encode(("page " + index).repeat(1_000 * (index + 1)));
  }
}
