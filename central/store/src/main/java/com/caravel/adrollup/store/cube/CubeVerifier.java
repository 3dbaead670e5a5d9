package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.StoreDictionary;
import com.caravel.adrollup.store.column.PackedColumn;
import com.caravel.adrollup.store.segment.TableScan;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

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

  /** Checks that the codes of each level of group ascend with their values. */
  public void verifyLevels(DimensionGroup group) {
    int axis = group.getIndex();
    for (int level = 0; level < Cuboid.countLevels(axis); level++) {
      List<Dimension> dimensions = Cuboid.listDimensions(axis, level);
      Level codes = cube.getLevel(axis, level);
      // Consecutive batches share one code.
      for (int start = 0; start < codes.getCodeCount(); start += CODES_PER_BATCH - 1) {
        int[] tuples =
            IntStream.range(start, Math.min(codes.getCodeCount(), start + CODES_PER_BATCH))
                .toArray();
        codes.convertToTuples(tuples, tuples.length);
        for (int index = 1; index < tuples.length; index++) {
          checkCondition(
              compareTuples(dimensions, tuples[index - 1], tuples[index]) < 0, "order of codes");
        }
      }
    }
  }

  /** Checks a section of advertiser, whose raw rows are rawScans. */
  public void verifySection(int sectionId, long advertiser, List<Scan> rawScans) {
    CubeSection section = cube.findSection(new ReadBuffers(), sectionId, advertiser);
    if (section == null) {
      checkCondition(rawScans.isEmpty() || !cube.hasAllSections(), "list of sections");
      return;
    }
    long properties = computeProperties(rawScans);
    checkCondition((section.properties() & properties) == properties, "section property");
    IndexPage roots = new IndexPage();
    for (CubeTable table : section.readTables(roots, 0)) {
      roots.selectEntry(table.entry());
      verifyNode(roots);
    }
  }

  private static long computeProperties(List<Scan> rawScans) {
    long[] properties = {0};
    ReadBuffers buffers = new ReadBuffers();
    for (Scan scan : rawScans) {
      CodeBatch batch = new CodeBatch(scan.getRowCount());
      batch.readScan(
          (TableScan) scan,
          buffers,
          0,
          scan.getRowCount(),
          () -> {
            long bits = 0;
            for (int row = 0; row < batch.size; row++) {
              long revenue = batch.measures[CodeBatch.REVENUE][row];
              bits |= CubeSection.getEventBit(batch.types[row]);
              bits |= revenue == 0 ? 0 : CubeSection.getRevenueBit(batch.types[row]);
              bits |=
                  (revenue | batch.measures[CodeBatch.COST][row]) < 0
                      ? CubeSection.NEGATIVE_AMOUNT_BIT
                      : 0;
            }
            properties[0] |= bits;
          });
    }
    return properties[0];
  }

  /** Checks the subtree of the selected entry of parent. */
  private void verifyNode(IndexPage parent) {
    IndexPage page = new IndexPage();
    page.load(cube.getFile().getSource(), parent.getChildOffset(), parent.getChildEntryCount());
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
      for (int index = Cuboid.AXIS_COUNT;
          index < Cuboid.AXIS_COUNT + IndexPage.MEASURE_COUNT;
          index++) {
        checkCondition(
            parent.getWidth(index) > 0 || (page.getWidth(index) == 0 && page.getBase(index) == 0),
            "zero flag");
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
      leaf.loadColumn(cube.getFile().getSource(), axis, column);
      column.readInts(0, rowCount, codes);
      int maxCode = 0;
      for (int row = 0; row < rowCount; row++) {
        maxCode = Math.max(maxCode, codes[row]);
      }
      checkCondition(maxCode <= leaf.getHigh(axis), "leaf bound");
    }
  }

  private int compareTuples(List<Dimension> dimensions, int firstTuple, int secondTuple) {
    StoreDictionary dictionary = cube.getDictionary();
    for (Dimension dimension : dimensions) {
      int first = dictionary.getValueCode(dimension, firstTuple);
      int second = dictionary.getValueCode(dimension, secondTuple);
      if (first != second) {
        return dimension.isNumeric()
            ? Long.compare(
                dictionary.getLong(dimension, first), dictionary.getLong(dimension, second))
            : Arrays.compareUnsigned(
                dictionary.getUtf8(dimension, first), dictionary.getUtf8(dimension, second));
      }
    }
    return 0;
  }

  private void checkCondition(boolean condition, String structure) {
    if (!condition) {
      throw new WrongStructureException(
          "Cube %s has a wrong %s".formatted(cube.getFile().getEntry().name(), structure));
    }
  }
}
