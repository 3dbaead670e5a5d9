package com.caravel.adrollup.store.compaction;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryCopier;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.ParallelTasks;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.rollup.Rollup;
import com.caravel.adrollup.store.rollup.RollupFile;
import com.caravel.adrollup.store.row.DimensionMask;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.segment.SummaryFile;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.store.version.Progress;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Copies a dictionary without the values of purged advertisers. Placeholders take the positions of
 * their ad tuples, and of all other tuples that no row uses, so every stored code keeps its
 * meaning. Methods block; one worker at a time may call them.
 */
public final class DictionaryRewrite {
  private final Dictionary source;
  private final Retention retention;
  private final List<BitSet> usedCodes = Dictionary.createCodeSets();
  private final Set<String> markedFileNames = new HashSet<>();
  private final ReadBuffers buffers = new ReadBuffers();

  /** Starts the rewrite of source, to which no tuple is added any more. */
  public DictionaryRewrite(Dictionary source, Retention retention) {
    this.source = source;
    this.retention = retention;
  }

  /** Marks the codes of segment as used, and returns false if that was done before. */
  public boolean markSegment(Segment segment) {
    if (!markedFileNames.add(segment.getFile().getEntry().name())) {
      return false;
    }
    List<BitSet> segmentCodes = segment.findUsedCodes();
    for (int partIndex = 0; partIndex < usedCodes.size(); partIndex++) {
      usedCodes.get(partIndex).or(segmentCodes.get(partIndex));
    }
    return true;
  }

  /**
   * Writes the new dictionary, and returns it with partitions, which are all that use the old one,
   * opened again. The caller has one reference to each of their files.
   */
  public Contents writeContents(StoreDirectory directory, List<Partition> partitions)
      throws IOException {
    for (Partition partition : partitions) {
      partition.segments().forEach(this::markSegment);
      // A cube has only tuples of its own segments.
      if (partition.rollups() instanceof RollupFile rollups) {
        markRollups(rollups);
      }
    }
    DictionaryFile file =
        new DictionaryCopier(
                partitions.stream().anyMatch(Partition::isSealed)
                    ? directory.withContentHashes()
                    : directory,
                ParallelTasks.withAllThreads(directory.environment().loop(), () -> {}))
            .copyUsedTexts(copyAds(), source, usedCodes);
    Dictionary target = file.dictionary();
    List<Partition> reopened = new ArrayList<>();
    for (Partition partition : partitions) {
      List<Segment> segments = new ArrayList<>();
      for (Segment segment : partition.segments()) {
        segments.add(Segment.open(directory, segment.getFile().getEntry(), target));
      }
      SummaryFile rollups = partition.rollups();
      reopened.add(
          partition.withFiles(
              segments,
              rollups == null ? null : rollups.reopen(directory, target),
              partition.purgedCount()));
    }
    return new Contents(Progress.EMPTY, List.of(file), reopened);
  }

  /** Marks the codes of file as used, and returns false if that was done before. */
  public boolean markRollups(RollupFile file) {
    if (!markedFileNames.add(file.getFile().getEntry().name())) {
      return false;
    }
    for (int sectionId : file.listSections(buffers).distinct().toArray()) {
      for (Rollup rollup :
          file.findRollups(buffers, sectionId, Sections.getAdvertiser(source, sectionId), 0)) {
        DimensionGroup.ALL.stream()
            .filter(
                group ->
                    (DimensionMask.createMask(group.getDimensions()) & rollup.dimensionMask()) != 0)
            .forEach(group -> markScan(rollup.rows(), group));
      }
      for (DimensionGroup group : file.listKeptGroups()) {
        for (Rollup rollup :
            file.findDeclaredRollups(
                group, buffers, sectionId, Sections.getAdvertiser(source, sectionId), 0)) {
          markScan(rollup.rows(), DimensionGroup.AD);
          markScan(rollup.rows(), group);
        }
      }
    }
    return true;
  }

  private void markScan(Scan scan, DimensionGroup group) {
    int[] codes = new int[Table.BLOCK_ROW_COUNT];
    for (int start = 0; start < scan.getRowCount(); start += codes.length) {
      int count = Math.min(codes.length, scan.getRowCount() - start);
      scan.readTupleCodes(buffers, group, start, count, codes);
      Arrays.stream(codes, 0, count).forEach(usedCodes.get(Dictionary.getPartIndex(group))::set);
    }
  }

  private Dictionary copyAds() {
    Dictionary ads = new Dictionary();
    for (int code = 0; code < source.getTupleCount(DimensionGroup.AD); code++) {
      byte[] tuple = source.getGroup(DimensionGroup.AD).getTuple(code);
      if (retention.isPurged(Tuples.readLong(tuple, 0, 0))) {
        if (usedCodes.get(DimensionGroup.AD.getIndex()).get(code)) {
          throw new IllegalStateException("A row still has the purged tupleCode=" + code);
        }
        tuple = createAdPlaceholder(code);
      }
      if (ads.getGroup(DimensionGroup.AD).internTuple(tuple) != code) {
        throw new IllegalStateException("The ad tupleCode=%d is not unique".formatted(code));
      }
    }
    return ads;
  }

  /** Section ids contain advertisers' value codes, so each advertiser gets one negative id. */
  private byte[] createAdPlaceholder(int code) {
    byte[] tuple = new byte[Tuples.AD_TUPLE_BYTES];
    int position =
        Tuples.writeLong(-1L - source.getValueCode(Dimension.ADVERTISER, code), tuple, 0);
    Tuples.writeLong(code, tuple, position);
    return tuple;
  }
}
