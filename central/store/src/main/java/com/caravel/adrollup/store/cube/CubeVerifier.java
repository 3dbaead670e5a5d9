package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.column.PackedColumn;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks what plans rely on to skip rows of a cube: the order of codes, the bounds of tree nodes
 * and the properties of sections. The verify methods throw IllegalStateException at the first
 * difference.
 */
public record CubeVerifier(CubeFile cube) {
  private static final int CODES_PER_BATCH = 1 << 14;

  private static final class WrongStructureException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    WrongStructureException(String message) {
      super(message);
    }
  }

  /** Describes the first difference in a section, and in all levels if checksLevels. */
  public Optional<String> findFault(
      int sectionId, long advertiser, List<Scan> rawScans, boolean checksLevels) {
    try {
      if (checksLevels) {
        DimensionGroup.ALL.forEach(this::verifyLevels);
      }
      verifySection(sectionId, advertiser, rawScans);
      return Optional.empty();
    } catch (WrongStructureException e) {
      return Optional.ofNullable(e.getMessage());
    }
  }

  /**
   * Checks that the codes of each level of group ascend with their values. Plans rely on that only
   * if the dictionary is ordered, and otherwise just on a level's tuples being distinct.
   */
  public void verifyLevels(DimensionGroup group) {
    int axis = group.getIndex();
    for (CubeFile view : cube.listViews()) {
      if (view.getGroup(axis).isDeclared()) {
        Level codes = view.getLevel(axis, 0);
        checkCondition(
            Arrays.equals(
                codes.readTuples(0, codes.getCodeCount()),
                IntStream.range(0, codes.getCodeCount()).toArray()),
            "order of codes");
      }
    }
    for (int level = 0; level < Cuboid.countLevels(axis); level++) {
      List<Dimension> dimensions = Cuboid.listDimensions(axis, level);
      Level codes = cube.getLevel(axis, level);
      if (!cube.hasOrderedDictionary()) {
        verifyDistinctTuples(codes);
        continue;
      }
      // Consecutive batches share one code.
      for (int start = 0; start < codes.getCodeCount(); start += CODES_PER_BATCH - 1) {
        int[] tuples =
            IntStream.range(start, Math.min(codes.getCodeCount(), start + CODES_PER_BATCH))
                .toArray();
        codes.convertToTuples(tuples, tuples.length);
        verifyOrder(dimensions, tuples);
      }
    }
  }

  /** Checks a section of advertiser, whose raw rows are rawScans. */
  public void verifySection(int sectionId, long advertiser, List<Scan> rawScans) {
    ReadBuffers buffers = new ReadBuffers();
    List<CubeSection> sections =
        cube.listViews().stream()
            .flatMap(view -> Stream.ofNullable(view.findSection(buffers, sectionId, advertiser)))
            .toList();
    checkCondition(
        rawScans.isEmpty()
            || !cube.hasAllSections()
            || cube.findSection(buffers, sectionId, advertiser) != null,
        "list of sections");
    long properties = sections.isEmpty() ? 0 : computeProperties(rawScans);
    for (CubeSection section : sections) {
      checkCondition((section.properties() & properties) == properties, "section property");
      IndexPage roots = new IndexPage();
      for (CubeTable table : section.readTables(roots, 0)) {
        roots.selectEntry(table.entry());
        verifyNode(roots);
      }
    }
  }

  private long computeProperties(List<Scan> rawScans) {
    long properties = 0;
    ReadBuffers buffers = new ReadBuffers();
    int[] types =
        new int
            [Math.min(
                Scan.MAX_BATCH_ROW_COUNT,
                rawScans.stream().mapToInt(Scan::getRowCount).max().orElse(0))];
    long[] values = new long[types.length];
    for (Scan scan : rawScans) {
      for (int start = 0, count; start < scan.getRowCount(); start += count) {
        count = Math.min(scan.countBatchRows(buffers, start), scan.getRowCount() - start);
        scan.readTypeCodes(buffers, start, count, types);
        scan.readMeasure(buffers, Measure.REVENUE_MICROS, start, count, values);
        for (int row = 0; row < count; row++) {
          properties |=
              CubeSection.getEventBit(types[row])
                  | (values[row] == 0 ? 0 : CubeSection.getRevenueBit(types[row]));
        }
        long signBits = 0;
        for (Measure amount : cube.getTrees().amounts()) {
          scan.readMeasure(buffers, amount, start, count, values);
          for (int row = 0; row < count; row++) {
            signBits |= values[row];
          }
        }
        properties |= signBits < 0 ? CubeSection.NEGATIVE_AMOUNT_BIT : 0;
      }
    }
    return properties;
  }

  /** Checks the subtree of the selected entry of parent. */
  private void verifyNode(IndexPage parent) {
    IndexPage page = new IndexPage();
    page.load(cube.getTrees(), parent.getChildOffset(), parent.getChildEntryCount());
    PackedColumn column = new PackedColumn();
    int[] codes = new int[(int) Math.min(parent.getRowCount(), PackedColumn.MAX_VALUE_COUNT)];
    long rowCount = 0;
    for (int entry = 0; entry < parent.getChildEntryCount(); entry++) {
      page.selectEntry(entry);
      rowCount += page.getRowCount();
      for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
        checkCondition(
            page.getLow(axis) >= parent.getLow(axis) && page.getHigh(axis) <= parent.getHigh(axis),
            "node bound");
      }
      for (int measure = 0; measure < cube.getTrees().getMeasureCount(); measure++) {
        checkCondition(!parent.isZero(measure) || page.isZero(measure), "zero flag");
      }
      if (page.getHeight() > 0) {
        verifyNode(page);
      } else {
        verifyLeaf(page, column, codes);
      }
    }
    checkCondition(rowCount == parent.getRowCount(), "row count");
  }

  private void verifyLeaf(IndexPage leaf, PackedColumn column, int[] codes) {
    int rowCount = (int) leaf.getRowCount();
    for (int axis = 0; axis < Cuboid.AXIS_COUNT; axis++) {
      leaf.loadColumn(axis, column);
      column.readInts(0, rowCount, codes);
      int maxCode = 0;
      for (int row = 0; row < rowCount; row++) {
        maxCode = Math.max(maxCode, codes[row]);
      }
      checkCondition(maxCode <= leaf.getHigh(axis), "leaf bound");
    }
  }

  private void verifyDistinctTuples(Level level) {
    BitSet usedTuples = new BitSet();
    for (int start = 0; start < level.getCodeCount(); start += CODES_PER_BATCH) {
      for (int tuple :
          level.readTuples(start, Math.min(level.getCodeCount(), start + CODES_PER_BATCH))) {
        checkCondition(tuple >= 0 && !usedTuples.get(tuple), "list of tuples");
        usedTuples.set(tuple);
      }
    }
  }

  /** Checks that tuples ascend strictly by dimensions. */
  private void verifyOrder(List<Dimension> dimensions, int[] tuples) {
    StoreDictionary dictionary = cube.getDictionary();
    BitSet undecided = new BitSet();
    undecided.set(1, Math.max(1, tuples.length));
    int[] codes = new int[tuples.length];
    for (Dimension dimension : dimensions) {
      dictionary.projectCodes(dimension, tuples, tuples.length, codes);
      int textCode = -1;
      byte[] text = {};
      for (int index = undecided.nextSetBit(0);
          index >= 0;
          index = undecided.nextSetBit(index + 1)) {
        if (codes[index - 1] == codes[index]) {
          continue;
        }
        undecided.clear(index);
        int order;
        if (dimension.isNumeric()) {
          order =
              Long.compare(
                  dictionary.getLong(dimension, codes[index - 1]),
                  dictionary.getLong(dimension, codes[index]));
        } else {
          byte[] previousText =
              textCode == codes[index - 1] ? text : dictionary.getUtf8(dimension, codes[index - 1]);
          textCode = codes[index];
          text = dictionary.getUtf8(dimension, textCode);
          order = Arrays.compareUnsigned(previousText, text);
        }
        checkCondition(order < 0, "order of codes");
      }
    }
    checkCondition(undecided.isEmpty(), "order of codes");
  }

  private void checkCondition(boolean condition, String structure) {
    if (!condition) {
      throw new WrongStructureException(
          "Cube %s has a wrong %s".formatted(cube.getFile().getEntry().name(), structure));
    }
  }
}
