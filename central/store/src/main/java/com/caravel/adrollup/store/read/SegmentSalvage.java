package com.caravel.adrollup.store.read;

import com.caravel.adrollup.store.DaySalvage;
import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.CorruptionMarker;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Manifest.PartitionEntry;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.store.version.Version;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.UnreadableFileException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The implementation of {@link DaySalvage}. It owns one reference to a version, and opens by itself
 * the day's files that the version lacks.
 */
public final class SegmentSalvage extends RunExport implements DaySalvage {
  private record Source(FileEntry segment, FileEntry dictionary) {}

  private final StoreDirectory directory;
  private final Version version;
  private final CorruptionMarker findings;
  private final Loss wholeDay;
  private final Deque<Source> sources = new ArrayDeque<>();
  private final Map<String, Segment> openSegmentsByName = new HashMap<>();
  private final Map<String, Dictionary> dictionariesByName = new HashMap<>();
  private final Deque<Runnable> releases = new ArrayDeque<>();
  private final List<Loss> losses = new ArrayList<>();
  private @Nullable RowDigest digest = RowDigest.EMPTY;

  /** Bounds all rows of the current segment. */
  private Loss segmentBounds;

  private int sectionId;

  /** No unread row of the current section is earlier. */
  private long sectionTimeMs;

  /** Whether the last loss ends where the section's next readable block starts. */
  private boolean isLossOpen;

  /** Creates the salvage of a day, all of whose partitions are in manifest. */
  public SegmentSalvage(
      StoreDirectory directory,
      Version version,
      Manifest manifest,
      CorruptionMarker findings,
      long dayStartMs) {
    super(version.getContents().progress().retention());
    this.directory = directory;
    this.version = version;
    this.findings = findings;
    releases.add(version::release);
    wholeDay = new Loss(null, dayStartMs, Grain.DAY.getCellEnd(dayStartMs));
    segmentBounds = wholeDay;
    if (findings.problemsByDay().containsKey(dayStartMs)
        || dayStartMs < manifest.progress().retention().rawFloorMs()) {
      losses.add(wholeDay);
      digest = null;
      return;
    }
    for (PartitionEntry partition : manifest.partitions()) {
      if (partition.dayStartMs() == dayStartMs) {
        partition
            .segments()
            .forEach(
                segment ->
                    sources.add(
                        new Source(
                            segment, manifest.dictionaries().get(partition.dictionaryIndex()))));
      }
    }
    Partition.listSegments(version.getDay(dayStartMs))
        .forEach(segment -> openSegmentsByName.put(segment.getFile().getEntry().name(), segment));
    version
        .getContents()
        .dictionaries()
        .forEach(file -> dictionariesByName.put(file.entry().name(), file.dictionary()));
  }

  @Override
  public Report getReport() {
    Progress progress = version.getContents().progress();
    return new Report(progress.coverage(), progress.retention(), digest, List.copyOf(losses));
  }

  @Override
  public void close() {
    releases.forEach(Runnable::run);
    releases.clear();
  }

  @Override
  @Nullable List<RowRun> loadNextRuns() {
    Source source = sources.poll();
    if (source == null) {
      return null;
    }
    Segment segment = openSegment(source);
    if (segment == null) {
      losses.add(wholeDay);
      digest = null;
      return List.of();
    }
    digest = digest == null ? null : digest.plus(Segment.computeRowDigest(List.of(segment)));
    segmentBounds =
        new Loss(null, segment.getMetadata().minTimeMs(), segment.getMetadata().maxTimeMs() + 1);
    sectionId = -1;
    if (hasReadError(source)
        || (!DictionaryFile.isLog(source.dictionary())
            && findings.problemsByFile().containsKey(source.dictionary().name()))) {
      losses.add(segmentBounds);
      return List.of();
    }
    try {
      return segment.createRuns(null);
    } catch (CorruptStoreException e) {
      losses.add(segmentBounds);
      return List.of();
    }
  }

  @Override
  void exportBlock(RowRun run) {
    if (run.sectionId() != sectionId) {
      sectionId = run.sectionId();
      sectionTimeMs = segmentBounds.fromMs();
      isLossOpen = false;
    }
    RowBuffer rows;
    try {
      rows = readBlock(run);
    } catch (CorruptStoreException e) {
      if (!isLossOpen) {
        losses.add(new Loss(run.getAdvertiser(), sectionTimeMs, segmentBounds.toMs()));
        isLossOpen = true;
      }
      return;
    }
    if (isLossOpen) {
      losses.set(
          losses.size() - 1, new Loss(run.getAdvertiser(), sectionTimeMs, rows.getTimeMs(0) + 1));
      isLossOpen = false;
    }
    sectionTimeMs = rows.getTimeMs(rows.getRowCount() - 1);
    IntStream.range(0, rows.getRowCount()).forEach(row -> addRow(run, row));
  }

  /** An unreadable page of a mapping would halt the node, so such a source is not read. */
  private boolean hasReadError(Source source) {
    return Stream.of(source.segment(), source.dictionary())
        .anyMatch(
            file ->
                CorruptionMarker.isReadError(
                    findings.problemsByFile().getOrDefault(file.name(), "")));
  }

  /** Returns null if the segment's footer or its dictionary is corrupt. */
  private @Nullable Segment openSegment(Source source) {
    Segment segment = openSegmentsByName.get(source.segment().name());
    if (segment != null || hasReadError(source)) {
      return segment;
    }
    try {
      Dictionary dictionary = dictionariesByName.get(source.dictionary().name());
      if (dictionary == null) {
        DictionaryFile file = DictionaryFile.open(directory, source.dictionary());
        releases.add(file::closeIfUnused);
        dictionary = file.dictionary();
        dictionariesByName.put(source.dictionary().name(), dictionary);
      }
      segment = Segment.open(directory, source.segment(), dictionary);
      releases.add(segment.getFile()::release);
      return segment;
    } catch (NoSuchFileException
        | CorruptFileException
        | EOFException
        | UnreadableFileException e) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
