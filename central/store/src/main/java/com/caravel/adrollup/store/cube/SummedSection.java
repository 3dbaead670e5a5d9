package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.segment.TableScan;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a section, divided by the earlier cubes whose tables a build sums instead.
 *
 * @param rawScans the rows that are in no part
 */
record SummedSection(List<Part> parts, List<TableScan> rawScans) {
  /** Each new table reads all of rawScans, which may be this share of the rows, as a divisor. */
  private static final int RAW_SHARE_DIVISOR = 8;

  /** The tables of the section in one cube, smallest first, and the raw rows that they sum. */
  record Part(CubeSection section, List<CubeTable> tables, List<TableScan> scans) {
    /** Returns null unless cube has tables with the given cells for all of the section's types. */
    static @Nullable Part find(
        CubeFile cube, ReadBuffers buffers, SectionInput input, List<TableScan> scans) {
      CubeSection section =
          cube.findSection(buffers, input.sectionId, scans.getFirst().getAdvertiser());
      if (section == null || section.midnightQuarter() != input.midnightQuarter) {
        return null;
      }
      Part part = new Part(section, section.readTables(new IndexPage(), 0), scans);
      return IntStream.range(0, section.getTypeCodeLimit())
              .allMatch(
                  typeCode ->
                      !part.hasType(typeCode)
                          || part.findTable(typeCode, Cuboid.ALL.getFirst()) != null)
          ? part
          : null;
    }

    boolean hasType(int typeCode) {
      return section.hasProperty(CubeSection.getEventBit(typeCode));
    }

    /** Returns the smallest table from which one of target can be computed, or null. */
    @Nullable CubeTable findTable(int typeCode, Cuboid target) {
      for (CubeTable table : tables) {
        if (table.typeCode() == typeCode && table.cuboid().coversCuboid(target)) {
          return table;
        }
      }
      return null;
    }

    long countEvents(int typeCode) {
      CubeTable table = Objects.requireNonNull(findTable(typeCode, Cuboid.ALL.getFirst()));
      CodeBatch batch = new CodeBatch(table.rowCount(), List.of());
      long[] eventCount = {0};
      for (RowGroup rowGroup : table.listRowGroups()) {
        rowGroup.readLeaves(
            section.file().getTrees(),
            _ -> true,
            batch,
            () ->
                eventCount[0] +=
                    Arrays.stream(batch.measures[CodeBatch.COUNT], 0, batch.size).sum());
      }
      return eventCount[0];
    }

    /** Returns for each type code the {@link RowLayout#measureMask} of its tables. */
    int[] listMeasureMasks(List<Measure> amounts) {
      TreeFile file = section.file().getTrees();
      IndexPage roots = new IndexPage();
      roots.load(file, section.pageOffset(), section.tableCount());
      int[] masks = new int[section.getTypeCodeLimit()];
      for (CubeTable table : tables) {
        roots.selectEntry(table.entry());
        for (int index = 0; index < amounts.size(); index++) {
          int measure = file.findAmount(amounts.get(index));
          masks[table.typeCode()] |= measure < 0 || roots.isZero(measure) ? 0 : 1 << (1 + index);
        }
      }
      return masks;
    }
  }

  static long countRows(List<TableScan> scans) {
    return scans.stream().mapToLong(Scan::getRowCount).sum();
  }

  /**
   * Returns whether the parts replace the section's rowCount raw rows. They do not if the section
   * has only now become large enough for more than billing's tables.
   */
  boolean isSufficient(long rowCount, CubeLimits limits) {
    long rawRowCount = countRows(rawScans);
    long summedRowCount = parts.stream().mapToLong(part -> countRows(part.scans)).sum();
    return !parts.isEmpty()
        && rawRowCount + summedRowCount == rowCount
        && (rowCount < limits.getMinParentRows()
            || (rawRowCount * RAW_SHARE_DIVISOR <= rowCount
                && summedRowCount >= parts.size() * limits.getMinParentRows()));
  }

  List<Part> listParts(int typeCode) {
    return parts.stream().filter(part -> part.hasType(typeCode)).toList();
  }

  /** Returns by cuboid id how many rows a table of typeCode reads from the parts. */
  long[] countSourceRows(int typeCode) {
    long[] rowCounts = new long[Cuboid.ALL.size()];
    for (Part part : listParts(typeCode)) {
      long rawRowCount = countRows(part.scans);
      for (Cuboid cuboid : Cuboid.ALL) {
        CubeTable table = part.findTable(typeCode, cuboid);
        rowCounts[cuboid.getId()] += table == null ? rawRowCount : table.rowCount();
      }
    }
    return rowCounts;
  }

  List<CubeTable> listBaseTables(int typeCode) {
    return parts.stream()
        .flatMap(part -> Stream.ofNullable(part.findTable(typeCode, Cuboid.BASE)))
        .toList();
  }

  /** Returns raw rows that have the events of typeCode which {@link #listBaseTables} lacks. */
  List<TableScan> listScansWithoutBase(int typeCode) {
    return Stream.concat(
            rawScans.stream(),
            listParts(typeCode).stream()
                .filter(part -> part.findTable(typeCode, Cuboid.BASE) == null)
                .flatMap(part -> part.scans.stream()))
        .toList();
  }
}
