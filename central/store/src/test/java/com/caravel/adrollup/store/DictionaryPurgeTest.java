package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Event;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DictionaryPurgeTest {
  private static final long PURGED_ADVERTISER = 42;
  private static final String SECRET = "secret!!";

  /** Dictionaries store this number as the bytes of {@link #SECRET}. */
  private static final long SECRET_ID =
      ByteBuffer.wrap(SECRET.getBytes(StandardCharsets.UTF_8)).getLong();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void removesValuesThatOnlyThePurgedAdvertiserUsed(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    RandomEvents generator = new RandomEvents(random);
    StoreFixture fixture = new StoreFixture(seed, StoreFixture.createSmallSettings(random));
    List<Event> events = new ArrayList<>(generator.createEvents(600));
    List<Event> purgedEvents =
        events.stream()
            .map(
                event ->
                    event.toBuilder()
                        .setAdvertiser(PURGED_ADVERTISER)
                        .setCreative(SECRET_ID)
                        .setPlacement(SECRET)
                        .build())
            .toList();
    fixture.foldEvents(0, purgedEvents);
    fixture.foldEvents(1, events);
    fixture.await(fixture.getStore().compact());
    assertThat(findFilesWithSecret(fixture)).isNotEmpty();

    fixture.await(
        fixture
            .getStore()
            .applyRetention(
                new Retention(Long.MIN_VALUE, Long.MIN_VALUE, Set.of(PURGED_ADVERTISER))));
    for (int offset = 2; offset < 8; offset++) {
      List<Event> batch = generator.createEvents(100);
      events.addAll(batch);
      fixture.getSimulation().runFor(random.nextInt(12_000));
      if (random.nextBoolean()) {
        fixture.restartAfterPowerCut();
      }
      fixture.foldEvents(0, purgedEvents);
      fixture.foldEvents(offset, batch);
      fixture.await(fixture.getStore().flush());
    }
    fixture.getSimulation().runFor(60_000);
    assertThat(findFilesWithSecret(fixture)).isEmpty();
    fixture.assertContents(events);
    fixture.restartAfterPowerCut();
    fixture.assertContents(events);
  }

  private static List<String> findFilesWithSecret(StoreFixture fixture) throws IOException {
    List<String> paths = new ArrayList<>();
    for (String path : fixture.listPaths("")) {
      if (new String(fixture.getMachine().getDisk().readAll(path), StandardCharsets.ISO_8859_1)
          .contains(SECRET)) {
        paths.add(path);
      }
    }
    return paths;
  }
}
