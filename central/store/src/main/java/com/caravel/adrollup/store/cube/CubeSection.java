package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.RollupSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The tables of one advertiser's live rows, or of its retractions, in a {@link CubeFile}.
 *
 * @param pageOffset the position of the {@link IndexPage} that has the root of each table
 * @param properties bits 0 to 6 are the quarter hour of the advertiser's midnight. Bit 7 is set if
 *     an event has a negative amount. Each type code has two bits from bit 8: whether it has events
 *     at all, and whether any of them has revenue
 */
public record CubeSection(
    CubeFile file,
    int sectionId,
    long advertiser,
    long pageOffset,
    int tableCount,
    long properties) {
  static final int NEGATIVE_AMOUNT_BIT = 1 << 7;

  static long getEventBit(int typeCode) {
    return 1L << (8 + 2 * typeCode);
  }

  static long getRevenueBit(int typeCode) {
    return getEventBit(typeCode) << 1;
  }

  int midnightQuarter() {
    return (int) properties & (NEGATIVE_AMOUNT_BIT - 1);
  }

  /** Returns a number that exceeds the code of every type with events. */
  int getTypeCodeLimit() {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(properties >>> Byte.SIZE), 2);
  }

  boolean hasProperty(long bit) {
    return (properties & bit) != 0;
  }

  /** Loads the section's page into page, and returns the tables that have requiredMask. */
  List<CubeTable> readTables(IndexPage page, int requiredMask) {
    page.load(file.getTrees(), pageOffset, tableCount);
    List<CubeTable> tables = new ArrayList<>();
    for (int entry = 0; entry < tableCount; entry++) {
      CubeTable table = CubeTable.read(this, page, entry);
      if (table.cuboid().hasDimensions(requiredMask)) {
        tables.add(table);
      }
    }
    return tables;
  }

  /** Returns all rows of each table. */
  public List<RollupSet.Cells> listRollups() {
    IndexPage page = new IndexPage();
    return readTables(page, 0).stream()
        .map(
            table ->
                new RollupSet.Cells(
                    file.listDimensions(table.cuboid()),
                    table.typeCode(),
                    IntStream.range(0, table.getCells().getCellCount())
                        .mapToObj(table::getCellStartMs)
                        .toList(),
                    CubeScan.create(table, page, Region.Constant.ALL, Adjustment.NONE)))
        .toList();
  }
}
