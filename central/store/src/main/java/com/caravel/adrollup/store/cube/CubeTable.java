package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.DimensionGroup;
import java.util.ArrayList;
import java.util.List;

/**
 * The sums of a section's events of one type, by the levels of cuboid. Several rows may have the
 * same codes.
 *
 * @param entry the index of the table's root in its section's page
 */
record CubeTable(CubeSection section, int entry, int typeCode, Cuboid cuboid, long rowCount) {
  private static final int TYPE_BITS = 4;

  /** Reads the selected entry of a section's page. */
  static CubeTable read(CubeSection section, IndexPage page, int entry) {
    page.selectEntry(entry);
    return new CubeTable(
        section,
        entry,
        page.getTag() & ((1 << TYPE_BITS) - 1),
        Cuboid.ALL.get(page.getTag() >>> TYPE_BITS),
        page.getRowCount());
  }

  static int createTag(int typeCode, Cuboid cuboid) {
    return (cuboid.getId() << TYPE_BITS) | typeCode;
  }

  List<RowGroup> listRowGroups() {
    IndexPage page = new IndexPage();
    page.load(section.file().getTrees(), section.pageOffset(), section.tableCount());
    page.selectEntry(entry);
    List<RowGroup> rowGroups = new ArrayList<>();
    RowGroup.collectRowGroups(page.getFile(), page, Region.Constant.ALL, rowGroups);
    return rowGroups;
  }

  int findAxis(DimensionGroup group) {
    return section.file().findAxis(group);
  }

  Level getLevel(int axis) {
    return section.file().getLevel(axis, cuboid.getLevel(axis));
  }

  TimeCells getCells() {
    return TimeCells.of(cuboid.getLevel(Cuboid.TIME_AXIS), section.midnightQuarter());
  }

  long getCellStartMs(int cell) {
    return section.file().getDayStartMs() + getCells().getStartQuarter(cell) * TimeCells.QUARTER_MS;
  }
}
