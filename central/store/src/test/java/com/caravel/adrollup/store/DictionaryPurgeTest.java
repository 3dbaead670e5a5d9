package com.caravel.adrollup.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.dictionary.UnionDictionary;
import com.caravel.adrollup.store.dictionary.UnionFile;
import com.caravel.adrollup.store.file.CorruptionListener;
import com.caravel.adrollup.store.file.StoreDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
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
    assertThat(findFilesWithSecret(fixture))
        .anyMatch(path -> path.matches(".*[.](dictionary|values)"));
    if (seed % 2 == 0) {
      // Midnight ends the generation, and rows in the next one make a union necessary.
      fixture.getMachine().setClockOffsetMs(Duration.ofDays(1).toMillis());
      fixture.getSimulation().runFor(20_000);
      events.addAll(generator.createEvents(100));
      fixture.foldEvents(1, events);
      fixture.await(fixture.getStore().compact());
      assertThat(findFilesWithSecret(fixture))
          .contains(StoreDirectory.getPath(UnionFile.FILE_NAME))
          .anyMatch(path -> path.endsWith(".values"));
    }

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
              .contains(SECRET)
          || openImmutable(fixture, path).filter(DictionaryPurgeTest::hasSecret).isPresent()) {
        paths.add(path);
      }
    }
    return paths;
  }

  private static Optional<StoreDictionary> openImmutable(StoreFixture fixture, String path)
      throws IOException {
    StoreDirectory directory =
        new StoreDirectory(fixture.getEnvironment(), CorruptionListener.NONE);
    String name = path.substring(path.indexOf('/') + 1);
    if (name.equals(UnionFile.FILE_NAME)) {
      return Optional.of(new UnionDictionary(UnionFile.open(directory), new Dictionary()));
    }
    SnapshotDescriptor.FileEntry entry =
        new SnapshotDescriptor.FileEntry(name, directory.getDisk().readAll(path).length);
    return name.endsWith(DictionaryFile.IMMUTABLE_EXTENSION)
        ? Optional.of(DictionaryFile.open(directory, entry).dictionary())
        : Optional.empty();
  }

  /** Decodes every value, because compression can hide one from a search of the bytes. */
  private static boolean hasSecret(StoreDictionary dictionary) {
    return Dimension.BUILT_IN.stream()
        .flatMap(
            dimension ->
                IntStream.range(0, dictionary.getValueCount(dimension))
                    .mapToObj(code -> dictionary.getUtf8(dimension, code)))
        .anyMatch(value -> new String(value, StandardCharsets.ISO_8859_1).contains(SECRET));
  }
}
