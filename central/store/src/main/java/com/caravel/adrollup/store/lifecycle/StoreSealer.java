package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.model.Build;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.store.DaySealer;
import com.caravel.adrollup.store.DaySealer.DayState;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SealedDay;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.cube.CubeFactory;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.seal.SealReceiver;
import com.caravel.adrollup.store.seal.SealVerifier;
import com.caravel.adrollup.store.seal.SealWriter;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SummaryFile;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.ReplacedSeal;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.transport.DiskFile;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link DaySealer}. */
final class StoreSealer implements DaySealer {
  /** Six hours, with the default flush interval. */
  private static final int REPLACED_SEAL_INTERVAL_COUNT = 2_160;

  private final StoreState state;
  private final Compactor compactor;
  private final CompactionJobSelector selector;

  StoreSealer(StoreState state, Compactor compactor) {
    this.state = state;
    this.compactor = compactor;
    selector = new CompactionJobSelector(state);
  }

  @Override
  public List<DayState> listDays() {
    List<DayState> days = new ArrayList<>();
    for (long dayStartMs :
        state
            .getView()
            .version()
            .getDays(state.getView().getDurableRetention().rawFloorMs(), Long.MAX_VALUE)
            .keySet()) {
      List<Partition> day = selector.listSealable(dayStartMs);
      if (state.isUsable() && !day.isEmpty() && selector.getDayAge(dayStartMs, 0).isClosed()) {
        SealedDay sealed = findSealedDay(dayStartMs);
        List<Partition> reserved = compactor.listReserved(dayStartMs);
        days.add(
            new DayState(
                dayStartMs,
                computeDigest(day),
                sealed == null ? null : new Build(sealed.rows(), sealed.computeBuildId()),
                reserved.isEmpty() ? null : computeDigest(reserved)));
      }
    }
    return days;
  }

  @Override
  public void reserveDay(long dayStartMs) {
    compactor.reserveDay(dayStartMs);
  }

  @Override
  public CompletableFuture<?> sealDay(long dayStartMs) {
    compactor.reserveDay(dayStartMs);
    List<Partition> inputs = compactor.listReserved(dayStartMs);
    CubeFactory cubes = createFactory(dayStartMs, inputs);
    int maxSegmentRows =
        state.getLimits().compactionPolicy().getSealedSegmentRows(cubes.limits().taskMemoryBytes());
    return checkFreeSpace(estimateDayBytes(inputs))
        .thenCompose(
            _ ->
                state.runPinned(
                    _ -> {
                      cubes.cancellationCheck().run();
                      return state
                          .getLoop()
                          .offload(
                              WorkerPool.BACKGROUND,
                              () -> SealWriter.writeDay(cubes, inputs, maxSegmentRows));
                    }))
        .thenCompose(
            built ->
                installDay(built, inputs, cubes).whenComplete(deleteOnFailure(built.listFiles())));
  }

  @Override
  public CompletableFuture<?> adoptDay(SealedDay day, FileFetcher fetcher) {
    return Futures.invokeSafely(
        () -> {
          List<Partition> inputs = findEqualRows(day);
          CubeFactory cubes = createFactory(day.dayStartMs(), inputs);
          cubes.cancellationCheck().run();
          SealedDay current = findSealedDay(day.dayStartMs());
          SealReceiver receiver =
              new SealReceiver(
                  state.getDirectory(), day, current == null ? List.of() : current.listFiles());
          return checkFreeSpace(
                  receiver.getRequiredFiles().stream().mapToLong(FileEntry::sizeBytes).sum())
              .thenCompose(_ -> fetcher.fetchFiles(receiver.getRequiredFiles(), receiver))
              .thenCompose(_ -> installDay(receiver.getLocalDay(), inputs, cubes))
              .whenComplete(deleteOnFailure(receiver.listTargets()));
        });
  }

  @Override
  public SealedDay describeDay(long dayStartMs) {
    return Optional.ofNullable(findSealedDay(dayStartMs))
        .orElseThrow(
            () ->
                new ServiceException(
                    ErrorCategory.NOT_FOUND,
                    "not_sealed",
                    "day=%s is not sealed".formatted(Instant.ofEpochMilli(dayStartMs))));
  }

  private @Nullable SealedDay findSealedDay(long dayStartMs) {
    StoreView view = state.getView();
    for (Partition partition : selector.listSealable(dayStartMs)) {
      if (partition.isSealed()
          && !view.progress().retention().hasPurgedAdvertiser(partition.getDictionary())) {
        SummaryFile cube = partition.rollups();
        SealedDay day =
            new SealedDay(
                dayStartMs,
                Segment.computeRowDigest(partition.segments()),
                view.version()
                    .getContents()
                    .findDictionaryFile(partition.getDictionary())
                    .orElseThrow()
                    .entry(),
                partition.segments().stream().map(segment -> segment.getFile().getEntry()).toList(),
                cube == null ? null : cube.getFile().getEntry());
        return day.listFiles().stream().allMatch(file -> file.contentHash() != null) ? day : null;
      }
    }
    return null;
  }

  @Override
  public CompletableFuture<ByteBuffer> readFile(
      long dayStartMs, String contentHash, long offset, int length) {
    FileEntry entry =
        describeDay(dayStartMs).listFiles().stream()
            .filter(file -> contentHash.equals(file.contentHash()))
            .findFirst()
            .orElseThrow(
                () ->
                    new ServiceException(
                        ErrorCategory.NOT_FOUND,
                        "unknown_file",
                        "No sealed file has content_hash=" + contentHash));
    return state
        .getLoop()
        .offload(
            WorkerPool.DISK,
            () -> {
              ByteBuffer contents =
                  ByteBuffer.allocate(Math.clamp(entry.sizeBytes() - offset, 0, length));
              try (DiskFile file =
                  state.getDirectory().getDisk().open(StoreDirectory.getPath(entry.name()))) {
                file.read(offset, contents);
              }
              return contents.clear();
            });
  }

  /** Returns the local partitions that hold the rows of day, or none. */
  private List<Partition> findEqualRows(SealedDay day) {
    List<Partition> all = selector.listSealable(day.dayStartMs());
    return Stream.of(
            all,
            compactor.listReserved(day.dayStartMs()),
            all.stream().filter(Partition::isSealed).toList())
        .filter(candidate -> computeDigest(candidate).equals(day.rows()))
        .findFirst()
        .orElse(List.of());
  }

  /** Verifies the local files of day, and commits them instead of inputs. */
  private CompletableFuture<?> installDay(
      SealedDay day, List<Partition> inputs, CubeFactory cubes) {
    StoreDirectory directory = state.getDirectory();
    return state
        .getLoop()
        .offload(
            WorkerPool.BACKGROUND,
            () -> {
              RowDigest rows = computeDigest(inputs);
              state
                  .getKnownDigests()
                  .addSeal(
                      rows,
                      SealVerifier.verifyDay(
                          directory.environment(), day, rows, cubes.createTasks()));
              directory.getDisk().syncDirectory(StoreDirectory.PATH);
              return Manifest.describeSealedDay(day, inputs.getFirst().purgedCount())
                  .openFiles(directory);
            })
        .thenCompose(
            outputs ->
                Futures.repeatWhile(state.getLoop(), () -> attemptCommit(inputs, outputs, cubes))
                    .whenComplete((_, _) -> outputs.releaseFiles()));
  }

  /** Completes with whether to try again, because a job or an import uses the inputs. */
  private CompletableFuture<Boolean> attemptCommit(
      List<Partition> inputs, Contents outputs, CubeFactory cubes) {
    cubes.cancellationCheck().run();
    return compactor
        .replaceIfUnused(inputs, outputs)
        .thenCompose(
            replaced -> {
              if (replaced) {
                scheduleExpiry(inputs.getFirst().getDayStartMs());
              }
              CompletableFuture<Boolean> repeats = new CompletableFuture<>();
              state
                  .getLoop()
                  .schedule(
                      replaced ? 0 : state.getLimits().flushIntervalMs(),
                      () -> repeats.complete(!replaced));
              return repeats;
            });
  }

  /**
   * Drops any {@link ReplacedSeal} of the day, once the serving tables of its new seal should
   * exist.
   */
  private void scheduleExpiry(long dayStartMs) {
    for (ReplacedSeal seal : state.getView().version().getReplacedSeals()) {
      if (seal.getDayStartMs() == dayStartMs) {
        state
            .getLoop()
            .schedule(
                REPLACED_SEAL_INTERVAL_COUNT * state.getLimits().flushIntervalMs(),
                () -> {
                  seal.expire();
                  if (state.isUsable()
                      && state.getView().version().getReplacedSeals().contains(seal)) {
                    var _ = state.commitChange(UnaryOperator.identity(), UnaryOperator.identity());
                  }
                });
      }
    }
  }

  /** Returns a factory whose cancellation check throws unless inputs are partitions of the day. */
  private CubeFactory createFactory(long dayStartMs, List<Partition> inputs) {
    return state
        .createCubeFactory(state.getLoop().getParallelism(WorkerPool.BACKGROUND))
        .forSealedDay(
            () -> {
              if (inputs.isEmpty()
                  || !state.getView().version().getDay(dayStartMs).containsAll(inputs)) {
                throw new IllegalStateException(
                    "The files of day=%s have changed".formatted(Instant.ofEpochMilli(dayStartMs)));
              }
            });
  }

  /** Other days may share a dictionary, so it counts with at most one tuple per row. */
  private long estimateDayBytes(List<Partition> day) {
    long dayBytes = Partition.sumFileBytes(day);
    for (DictionaryFile file : state.getView().version().getContents().dictionaries()) {
      long rowCount =
          Partition.countRows(
              day.stream()
                  .filter(partition -> partition.getDictionary() == file.dictionary())
                  .toList());
      int tupleCount = Math.max(1, file.dictionary().getMaxTupleCount());
      dayBytes += (long) (file.entry().sizeBytes() * Math.min(1, (double) rowCount / tupleCount));
    }
    return dayBytes;
  }

  /** Keeps sealing from taking the space that flushes need. */
  private CompletableFuture<?> checkFreeSpace(long dayBytes) {
    long requiredBytes = 2 * dayBytes;
    return state
        .getLoop()
        .offload(
            WorkerPool.DISK,
            () -> {
              long usableBytes = state.getDirectory().getDisk().getUsableBytes();
              if (usableBytes < requiredBytes) {
                throw new IOException(
                    "Sealing needs %d free bytes, but the disk has %d"
                        .formatted(requiredBytes, usableBytes));
              }
              return true;
            });
  }

  private BiConsumer<Object, @Nullable Throwable> deleteOnFailure(Collection<FileEntry> files) {
    return (_, failure) -> {
      if (failure != null) {
        state.getDirectory().deleteLater(files.stream().map(FileEntry::name).toList());
      }
    };
  }

  private static RowDigest computeDigest(List<Partition> partitions) {
    return Segment.computeRowDigest(Partition.listSegments(partitions));
  }
}
