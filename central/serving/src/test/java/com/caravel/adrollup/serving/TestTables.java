package com.caravel.adrollup.serving;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.PartialResult;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.serving.build.BuildLimits;
import com.caravel.adrollup.serving.build.Fingerprints;
import com.caravel.adrollup.serving.build.InputRows;
import com.caravel.adrollup.serving.build.TableFileBuilder;
import com.caravel.adrollup.serving.build.TableVerifier;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.serving.table.TablePartition;
import com.caravel.adrollup.serving.table.TableSpec;
import com.caravel.adrollup.simulation.SimulatedDisk;
import com.caravel.adrollup.store.AdvertiserZones;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Builds tables of events on a simulated disk. */
final class TestTables implements AutoCloseable {
  /** Sizes at which a few thousand events have many rollups, tiles and leaves, and spill. */
  static final BuildLimits TINY_LIMITS =
      new BuildLimits(400, 20_000, 1 << 20, 48, 12, 16, AdvertiserZones.UTC);

  final SimulatedDisk disk = new SimulatedDisk(1);

  Executor helpers = _ -> {};

  private final List<TableFile> tables = new ArrayList<>();

  /** Builds, opens and verifies the table of those {@code events} that belong to {@code spec}. */
  TableFile buildTable(TableSpec spec, List<Event> events, BuildLimits limits) throws IOException {
    String path = "table-" + tables.size();
    List<Event> selected = selectEvents(spec, events);
    try (TableFileBuilder builder = new TableFileBuilder(disk, path, spec, limits, helpers)) {
      for (int start = 0; start < selected.size(); start += 700) {
        builder.addRows(
            InputRows.fromEvents(
                selected.subList(start, Math.min(selected.size(), start + 700)),
                spec.dimensions()));
      }
      builder.finishTable(path.getBytes(StandardCharsets.UTF_8));
    }
    tables.add(TableFile.open(disk, path));
    verifyTable(tables.getLast(), selected.reversed());
    return tables.getLast();
  }

  static void verifyTable(TableFile table, List<Event> events) {
    new TableVerifier(
            table,
            new Fingerprints().addRows(InputRows.fromEvents(events, table.getSpec().dimensions())))
        .checkTable();
  }

  static List<Event> selectEvents(TableSpec spec, List<Event> events) {
    return events.stream()
        .filter(event -> event.eventTimeMs() >= spec.fromMs() && event.eventTimeMs() < spec.toMs())
        .filter(event -> isInPartition(event, spec.partition()))
        .toList();
  }

  static boolean isInPartition(Event event, TablePartition partition) {
    return partition.containsHash(
        GroupHash.hashText(event.publisher().getBytes(StandardCharsets.UTF_8)));
  }

  /** Returns the rows of a report in the form of the reference evaluator. */
  static ArrayNode formatRows(ReportQuery query, PartialResult report) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    for (int row = 0; row < report.getRowCount(); row++) {
      ObjectNode target = rows.addObject();
      for (int keyIndex = 0; keyIndex < query.groupBy().size(); keyIndex++) {
        GroupKey key = query.groupBy().get(keyIndex);
        if (report.getKeyColumn(keyIndex) instanceof TextColumn) {
          target.put(
              key.getFieldName(),
              new String(report.getTextKey(keyIndex, row), StandardCharsets.UTF_8));
        } else if (key instanceof TimeGrain grain && !grain.isCyclic()) {
          target.put(
              key.getFieldName(),
              query.timeZone().toOffsetTime(report.getLongKey(keyIndex, row)).toString());
        } else {
          target.put(key.getFieldName(), report.getLongKey(keyIndex, row));
        }
      }
      for (Metric metric : query.metrics()) {
        if (metric.isRatio()) {
          double ratio = report.getRatio(metric, row);
          target.put(metric.getFieldName(), Double.isNaN(ratio) ? null : (Double) ratio);
        } else {
          target.put(metric.getFieldName(), report.getSums(metric).getBigInteger(row));
        }
      }
    }
    return rows;
  }

  @Override
  public void close() {
    tables.forEach(TableFile::close);
    tables.clear();
  }
}
