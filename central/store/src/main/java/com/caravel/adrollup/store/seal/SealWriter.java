package com.caravel.adrollup.store.seal;

import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.SealedDay;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.cube.CubeFactory;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryMerger;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.file.SpillArena;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.segment.AdvertiserRange;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SegmentBoundaries;
import com.caravel.adrollup.store.segment.SegmentWriter;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.transport.MemoryBudget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Rewrites a day's segments as a sealed day: a dictionary of exactly their tuples, segments that
 * each have a range of advertisers, and one cube. Retractions cancel the rows that they retract.
 */
public final class SealWriter {
  private final CubeFactory cubes;
  private final StoreDirectory directory;
  private final List<Segment> inputs;
  private final int maxSegmentRows;
  private final Map<Dictionary, List<BitSet>> usedCodesByDictionary = new LinkedHashMap<>();
  private final NavigableMap<Long, Long> rowCountsByAdvertiser = new TreeMap<>();
  private final List<DataFile> openFiles = Collections.synchronizedList(new ArrayList<>());

  /** The rows of one output segment. Only that of a single advertiser has a part of the day. */
  private record Slice(AdvertiserRange advertisers, long fromMs, long toMs) {}

  private SealWriter(CubeFactory cubes, List<Segment> inputs, int maxSegmentRows) {
    this.cubes = cubes;
    this.inputs = inputs;
    this.maxSegmentRows = maxSegmentRows;
    directory = cubes.directory();
    for (Segment input : inputs) {
      usedCodesByDictionary.computeIfAbsent(
          input.getDictionary(), _ -> Dictionary.createCodeSets());
    }
  }

  /** Writes and syncs the files, and returns their description. A failure leaves none. Blocks. */
  public static SealedDay writeDay(CubeFactory cubes, List<Partition> day, int maxSegmentRows)
      throws IOException {
    try (SpillArena mergeArena =
        new SpillArena(cubes.directory(), MemoryBudget.DICTIONARY_MERGE.getBytes())) {
      return new SealWriter(cubes, Partition.listSegments(day), maxSegmentRows)
          .writeFiles(day.getFirst().getDayStartMs(), mergeArena);
    }
  }

  private SealedDay writeFiles(long dayStartMs, SpillArena mergeArena) throws IOException {
    cubes.createTasks().processAll(inputs, this::inspectSegment);
    DictionaryMerger.Result merged =
        DictionaryMerger.mergeDictionaries(
            directory,
            usedCodesByDictionary.entrySet().stream()
                .map(entry -> new DictionaryMerger.Source(entry.getKey(), entry.getValue()))
                .toList(),
            cubes.threadCount(),
            cubes.cancellationCheck(),
            mergeArena);
    try {
      List<Segment> segments = writeSegments(merged);
      // Frees the translations before the cube allocates its own arrays.
      mergeArena.close();
      FileEntry cube = null;
      if (rowCountsByAdvertiser.values().stream().mapToLong(Long::longValue).sum()
          >= cubes.limits().minSectionRows()) {
        openFiles.add(cubes.buildCube(segments).getFile());
        cube = openFiles.getLast().getEntry();
      }
      openFiles.forEach(DataFile::release);
      return new SealedDay(
          dayStartMs,
          Segment.computeRowDigest(segments),
          merged.file().entry(),
          segments.stream().map(segment -> segment.getFile().getEntry()).toList(),
          cube);
    } catch (IOException | RuntimeException e) {
      openFiles.forEach(DataFile::discard);
      directory.deleteLater(List.of(merged.file().entry().name()));
      throw e;
    } finally {
      merged.file().closeIfUnused();
    }
  }

  private void inspectSegment(Segment input) {
    List<BitSet> usedCodes = input.findUsedCodes();
    List<RowRun> runs = input.createRuns(null);
    synchronized (this) {
      List<BitSet> union = Objects.requireNonNull(usedCodesByDictionary.get(input.getDictionary()));
      for (int partIndex = 0; partIndex < union.size(); partIndex++) {
        union.get(partIndex).or(usedCodes.get(partIndex));
      }
      runs.forEach(
          run ->
              rowCountsByAdvertiser.merge(
                  run.getAdvertiser(), (long) run.getRowCount(), Long::sum));
    }
  }

  private List<Segment> writeSegments(DictionaryMerger.Result merged) throws IOException {
    List<Slice> slices = planSlices();
    Segment[] segments = new Segment[slices.size()];
    cubes
        .createTasks()
        .processAll(
            IntStream.range(0, segments.length).boxed().toList(),
            index -> {
              segments[index] =
                  SegmentWriter.writeSegment(
                      directory,
                      merged.file().dictionary(),
                      listRuns(slices.get(index), merged),
                      List.of());
              openFiles.add(segments[index].getFile());
            });
    return List.of(segments);
  }

  private List<Slice> planSlices() {
    List<Slice> slices = new ArrayList<>();
    long freeRowCount = 0;
    for (var entry : rowCountsByAdvertiser.entrySet()) {
      long advertiser = entry.getKey();
      long rowCount = entry.getValue();
      if (rowCount <= freeRowCount) {
        slices.add(
            new Slice(
                new AdvertiserRange(slices.removeLast().advertisers().first(), advertiser),
                Long.MIN_VALUE,
                Long.MAX_VALUE));
        freeRowCount -= rowCount;
      } else {
        slices.addAll(sliceAdvertiser(advertiser));
        freeRowCount = maxSegmentRows - rowCount;
      }
    }
    return slices;
  }

  private List<Slice> sliceAdvertiser(long advertiser) {
    ReadBuffers buffers = new ReadBuffers();
    List<RowRun> runs =
        inputs.stream().flatMap(input -> input.createRuns(advertiser, buffers).stream()).toList();
    long fromMs = RowRun.findFirstTimeMs(runs, Long.MIN_VALUE);
    // Each quantile is the time of a row, so no slice is empty.
    NavigableSet<Long> endsMs =
        SegmentBoundaries.findQuantiles(runs, maxSegmentRows).tailSet(fromMs, false);
    endsMs.add(Long.MAX_VALUE);
    List<Slice> slices = new ArrayList<>();
    for (long toMs : endsMs) {
      slices.add(new Slice(new AdvertiserRange(advertiser, advertiser), fromMs, toMs));
      fromMs = toMs;
    }
    return slices;
  }

  private List<RowRun> listRuns(Slice slice, DictionaryMerger.Result merged) {
    List<Dictionary> sources = List.copyOf(usedCodesByDictionary.keySet());
    ReadBuffers buffers = new ReadBuffers();
    List<RowRun> result = new ArrayList<>();
    for (Segment input : inputs) {
      List<RowRun> runs =
          RowRun.sliceRuns(
              input.createRuns(null, buffers).stream()
                  .filter(run -> slice.advertisers().containsAdvertiser(run.getAdvertiser()))
                  .toList(),
              slice.fromMs(),
              slice.toMs());
      if (!runs.isEmpty()) {
        int sourceIndex = sources.indexOf(input.getDictionary());
        RecodedRows rows =
            new RecodedRows(
                runs.getFirst().source(),
                merged.file().dictionary(),
                IntStream.range(0, Dictionary.MAX_PART_COUNT)
                    .mapToObj(partIndex -> merged.getTranslation(sourceIndex, partIndex))
                    .toArray(IntArray[]::new));
        runs.forEach(run -> result.add(rows.recodeRun(run)));
      }
    }
    return result;
  }
}
