package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.store.file.ByteRange;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the tables that stay on the disk when a cube is archived. They answer most dashboards, so
 * that a report of a year does not wait for a request per day.
 */
final class SmallTables {
  /** The tables of an event type that stay have at most this share, as a divisor, of its rows. */
  private static final int SHARE_DIVISOR = 32;

  private static final int MIN_BUDGET_ROWS = 256;

  private SmallTables() {}

  /** Adds to target the page of section, and all leaves and pages of its smallest tables. */
  static void collectRanges(CubeSection section, List<ByteRange> target) {
    IndexPage page = new IndexPage();
    List<CubeTable> tables = section.readTables(page, 0);
    target.add(createRange(section.pageOffset(), page, section.tableCount()));
    long[] totalRowCounts = new long[EventType.MAX_COUNT];
    tables.forEach(table -> totalRowCounts[table.typeCode()] += table.rowCount());
    long[] selectedRowCounts = new long[EventType.MAX_COUNT];
    for (CubeTable table :
        tables.stream().sorted(Comparator.comparingLong(CubeTable::rowCount)).toList()) {
      int typeCode = table.typeCode();
      long budgetRows = Math.max(MIN_BUDGET_ROWS, totalRowCounts[typeCode] / SHARE_DIVISOR);
      if (selectedRowCounts[typeCode] == 0
          || selectedRowCounts[typeCode] + table.rowCount() <= budgetRows) {
        selectedRowCounts[typeCode] += table.rowCount();
        page.selectEntry(table.entry());
        collectTree(page, target);
      }
    }
  }

  /** Adds the page that the selected entry of parent describes, and everything under it. */
  private static void collectTree(IndexPage parent, List<ByteRange> target) {
    IndexPage page = new IndexPage();
    page.load(parent.getFile(), parent.getChildOffset(), parent.getChildEntryCount());
    long start = parent.getChildOffset();
    for (int entry = 0; entry < parent.getChildEntryCount(); entry++) {
      page.selectEntry(entry);
      if (page.getHeight() > 0) {
        collectTree(page, target);
      } else {
        // Leaves directly precede their page.
        start = Math.min(start, page.getChildOffset());
      }
    }
    target.add(createRange(start, page, parent.getChildEntryCount()));
  }

  private static ByteRange createRange(long start, IndexPage page, int entryCount) {
    return new ByteRange(start, page.getPageOffset() + page.getFile().getPageBytes(entryCount));
  }
}
