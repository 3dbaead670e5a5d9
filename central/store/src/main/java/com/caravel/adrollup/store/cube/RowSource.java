package com.caravel.adrollup.store.cube;

import com.caravel.adrollup.store.Grain;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.segment.TableScan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The rows from which a table is computed. Thread-safe. */
sealed interface RowSource {
  long countRows();

  /** Passes the rows in box to consumer, with the codes of target, which box also has. */
  void readRows(Cuboid target, Box box, Translations translations, Consumer<CodeBatch> consumer);

  /** The raw rows of one event type. */
  record Events(List<TableScan> scans, int typeCode, RowLayout layout, long countRows)
      implements RowSource {

    @Override
    public void readRows(
        Cuboid target, Box box, Translations translations, Consumer<CodeBatch> consumer) {
      TimeCells cells =
          TimeCells.of(target.getLevel(Cuboid.TIME_AXIS), translations.midnightQuarter());
      long dayStartMs = Grain.DAY.getCellStart(scans.getFirst().getMinTimeMs());
      long fromMs =
          dayStartMs + TimeCells.QUARTER_MS * cells.getStartQuarter(box.getLow(Cuboid.TIME_AXIS));
      long toMs =
          dayStartMs
              + TimeCells.QUARTER_MS
                  * cells.getStartQuarter(
                      Math.min(cells.getCellCount() - 1, box.getHigh(Cuboid.TIME_AXIS)) + 1);
      BoxSelector selector = new BoxSelector(translations, Cuboid.BASE, target, box);
      ReadBuffers buffers = new ReadBuffers();
      CodeBatch batch =
          layout.createBatch(scans.stream().mapToInt(Scan::getRowCount).max().orElseThrow());
      for (TableScan scan : scans) {
        if (scan.getMinTimeMs() < toMs && scan.getMaxTimeMs() >= fromMs) {
          TableScan slice = scan.sliceRows(buffers, fromMs, toMs);
          batch.readScan(
              slice,
              buffers,
              0,
              slice.getRowCount(),
              () -> {
                selector.selectRawRows(batch, typeCode);
                consumer.accept(batch);
              });
        }
      }
    }
  }

  /** Rows on the heap, which are read whole. */
  record HeapRows(Cuboid cuboid, CubeRows rows) implements RowSource {
    @Override
    public long countRows() {
      return rows.size();
    }

    @Override
    public void readRows(
        Cuboid target, Box box, Translations translations, Consumer<CodeBatch> consumer) {
      BoxSelector selector = new BoxSelector(translations, cuboid, target, box);
      CodeBatch batch = rows.getLayout().createBatch(rows.size());
      for (int start = 0; start < rows.size(); start += Scan.MAX_BATCH_ROW_COUNT) {
        rows.readRows(start, Math.min(rows.size(), start + Scan.MAX_BATCH_ROW_COUNT), batch);
        selector.selectRows(batch);
        consumer.accept(batch);
      }
    }
  }

  /** A table that has been written. The translations of a read must be from the codes of file. */
  record StoredRows(Cuboid cuboid, TreeFile file, List<RowGroup> rowGroups, RowLayout layout)
      implements RowSource {
    @Override
    public long countRows() {
      return rowGroups.stream().mapToLong(RowGroup::rowCount).sum();
    }

    @Override
    public void readRows(
        Cuboid target, Box box, Translations translations, Consumer<CodeBatch> consumer) {
      BoxSelector selector = new BoxSelector(translations, cuboid, target, box);
      Predicate<IndexPage> isNeeded = selector.createEntryFilter();
      CodeBatch batch = layout.createBatch(countRows());
      for (RowGroup rowGroup : rowGroups) {
        rowGroup.readLeaves(
            file,
            isNeeded,
            batch,
            () -> {
              selector.selectRows(batch);
              consumer.accept(batch);
            });
      }
    }
  }

  /** The events of one type, from the smallest suitable table of each cube that has one. */
  record SummedRows(SummedSection section, int typeCode, RowLayout layout, long countRows)
      implements RowSource {
    @Override
    public void readRows(
        Cuboid target, Box box, Translations translations, Consumer<CodeBatch> consumer) {
      List<TableScan> rawScans = new ArrayList<>(section.rawScans());
      for (SummedSection.Part part : section.listParts(typeCode)) {
        CubeTable table = part.findTable(typeCode, target);
        if (table == null) {
          rawScans.addAll(part.scans());
        } else {
          CubeFile cube = table.section().file();
          new StoredRows(table.cuboid(), cube.getTrees(), table.listRowGroups(), layout)
              .readRows(target, box, translations.withSource(cube), consumer);
        }
      }
      if (!rawScans.isEmpty()) {
        new Events(rawScans, typeCode, layout, countRows)
            .readRows(target, box, translations, consumer);
      }
    }
  }
}
