package com.caravel.adrollup.store.seal;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.RollupSet;
import com.caravel.adrollup.store.RollupVerifier;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SealedDay;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.cube.CubeVerifier;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.error.InvalidSealException;
import com.caravel.adrollup.store.file.CorruptionListener;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.read.RollupSets;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.Disk;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads a sealed day back before it replaces other files, so that one builder's fault reaches no
 * replica. It recomputes the digest from the raw rows, and checks every derived structure against
 * them.
 */
public final class SealVerifier {
  private static final int SUM_CHECK_COUNT = 64;

  private SealVerifier() {}

  /**
   * Verifies the files of day, which no manifest names yet, and returns the digests of its live
   * rows by advertiser. Blocks.
   *
   * @throws IOException if a file is not the one that its content hash names
   * @throws InvalidSealException if it is, but has wrong contents
   */
  public static NavigableMap<Long, RowDigest> verifyDay(
      NodeEnvironment environment, SealedDay day, RowDigest expectedRows, ParallelTasks tasks)
      throws IOException {
    tasks.processAll(day.listFiles(), file -> verifyContentHash(environment.disk(), file));
    // A mismatch in these files says nothing about the store.
    Contents contents =
        Manifest.describeSealedDay(day, 0)
            .openFiles(new StoreDirectory(environment, CorruptionListener.NONE));
    NavigableMap<Long, RowDigest> digestsByAdvertiser = new ConcurrentSkipListMap<>();
    try {
      verifyDictionary(contents.dictionaries().getFirst().dictionary(), day, tasks);
      tasks.processAll(
          listChecks(
              contents.partitions().getFirst(),
              day,
              expectedRows,
              environment.random().nextLong(),
              digestsByAdvertiser),
          check -> {
            try {
              check.run();
            } catch (UncheckedIOException e) {
              // A file that cannot be mapped now says nothing about the day.
              throw e.getCause();
            } catch (RuntimeException e) {
              throw describeFailure(day, e);
            }
          });
    } finally {
      contents.releaseFiles();
    }
    return digestsByAdvertiser;
  }

  private static void verifyDictionary(Dictionary dictionary, SealedDay day, ParallelTasks tasks) {
    try {
      dictionary.verifyIndexes(tasks);
    } catch (IOException | CorruptStoreException | IndexOutOfBoundsException e) {
      throw describeFailure(day, e);
    }
  }

  private static InvalidSealException describeFailure(SealedDay day, Exception cause) {
    return new InvalidSealException(
        "The sealed day=%s is invalid: %s"
            .formatted(Instant.ofEpochMilli(day.dayStartMs()), cause.getMessage()),
        cause);
  }

  /** Returns the longest checks first. */
  private static List<Runnable> listChecks(
      Partition partition,
      SealedDay day,
      RowDigest expectedRows,
      long seed,
      Map<Long, RowDigest> digestsByAdvertiser) {
    List<Runnable> checks = new ArrayList<>();
    checks.add(() -> verifyDigest(partition, expectedRows));

    if (partition.rollups() instanceof CubeFile cube) {
      CubeVerifier verifier = new CubeVerifier(cube);
      Map<Integer, Long> rowCountsBySection =
          partition.segments().stream()
              .flatMap(segment -> segment.createRuns(null).stream())
              .collect(
                  Collectors.groupingBy(
                      RowRun::sectionId, Collectors.summingLong(RowRun::getRowCount)));
      RollupSets.listSections(partition, new ReadBuffers()).stream()
          .sorted(
              Comparator.comparingLong(
                  sectionId -> -rowCountsBySection.getOrDefault(sectionId, 0L)))
          .forEach(
              sectionId -> {
                checks.addAll(
                    listSumChecks(
                        partition,
                        sectionId,
                        rowCountsBySection.getOrDefault(sectionId, 0L),
                        seed));
                checks.add(
                    () -> {
                      RollupSet set = RollupSets.createSet(partition, sectionId, new ReadBuffers());
                      verifier.verifySection(sectionId, set.advertiser(), set.rawScans());
                    });
              });
      DimensionGroup.ALL.forEach(group -> checks.add(() -> verifier.verifyLevels(group)));
    }
    partition
        .segments()
        .forEach(
            segment ->
                checks.add(
                    () ->
                        new SegmentVerifier(segment)
                            .verifySegment(day.dayStartMs(), digestsByAdvertiser)));
    return checks;
  }

  private static void verifyDigest(Partition partition, RowDigest expected) {
    RowDigest actual = Segment.computeRowDigest(partition.segments());
    if (!actual.equals(expected)) {
      throw new IllegalStateException(
          "The segments have %s, expected %s".formatted(actual, expected));
    }
  }

  /** Divides the recount of a section by its share of the rows. The last part to end decides. */
  private static List<Runnable> listSumChecks(
      Partition partition, int sectionId, long rowCount, long seed) {
    int partCount = (int) (1 + rowCount * SUM_CHECK_COUNT / partition.getRowCount());
    Queue<long[]> results = new ConcurrentLinkedQueue<>();
    return IntStream.range(0, partCount)
        .<Runnable>mapToObj(
            partIndex ->
                () -> {
                  RollupSet set = RollupSets.createSet(partition, sectionId, new ReadBuffers());
                  results.add(
                      new RollupVerifier(new SplittableRandom(seed))
                          .computeDifferences(set, partIndex, partCount));
                  if (results.size() == partCount
                      && IntStream.range(0, set.rollups().size())
                          .anyMatch(
                              index ->
                                  results.stream().mapToLong(result -> result[index]).sum() != 0)) {
                    throw new IllegalStateException(
                        "Cube %s has wrong sums for advertiser=%d"
                            .formatted(set.fileName(), set.advertiser()));
                  }
                })
        .toList();
  }

  private static void verifyContentHash(Disk disk, FileEntry entry) throws IOException {
    String path = StoreDirectory.getPath(entry.name());
    String hash = DataFile.computeContentHash(disk, entry);
    if (!hash.equals(entry.contentHash())) {
      throw new CorruptFileException(
          path, "contentHash=%s, expected %s".formatted(hash, entry.contentHash()));
    }
  }
}
