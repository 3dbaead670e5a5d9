package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.cli.query.TextTable;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.model.query.FieldNames;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.schema.Schema;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The effect of corrections on the sums of each advertiser. Not thread-safe. */
public final class CorrectionTotals {
  private final Map<Long, Map<Measure, BigInteger>> changesByAdvertiser = new TreeMap<>();
  private final Set<Measure> measures = new HashSet<>();

  /** Adds the replacement of stored, which is null for a new event, by corrected. */
  public void addChange(@Nullable Event stored, Event corrected) {
    if (stored != null) {
      addEvent(stored, BigInteger.ONE.negate());
    }
    addEvent(corrected, BigInteger.ONE);
  }

  /** Undoes {@link #addChange}. */
  void removeChange(@Nullable Event stored, Event corrected) {
    if (stored != null) {
      addEvent(stored, BigInteger.ONE);
    }
    addEvent(corrected, BigInteger.ONE.negate());
  }

  /** Prints the built-in sums, and the declared ones that some event has. */
  public void printTable(Schema schema, PrintWriter output) {
    List<Metric> columns =
        FieldNames.of(schema).getMetrics().values().stream()
            .filter(
                metric ->
                    Metric.SUMS.contains(metric)
                        || (metric.isDeclared()
                            && metric.hasMeasure()
                            && measures.contains(metric.getMeasure())))
            .toList();
    ArrayNode rows = Json.MAPPER.createArrayNode();
    changesByAdvertiser.forEach(
        (advertiser, changes) -> {
          ObjectNode row = rows.addObject().put("advertiser", advertiser);
          columns.forEach(
              column ->
                  row.put(
                      column.getFieldName(),
                      changes.getOrDefault(column.getMeasure(), BigInteger.ZERO)));
        });
    TextTable.printRows(rows, output);
  }

  private void addEvent(Event event, BigInteger sign) {
    if (event.isVoid()) {
      return;
    }
    Map<Measure, BigInteger> changes =
        changesByAdvertiser.computeIfAbsent(event.advertiser(), _ -> new HashMap<>());
    List<Measure> eventMeasures =
        new ArrayList<>(
            List.of(Measure.ofCount(event.type()), Measure.COST_MICROS, Measure.REVENUE_MICROS));
    eventMeasures.addAll(event.declared().listAmounts());
    measures.addAll(eventMeasures);
    for (Measure measure : eventMeasures) {
      changes.merge(
          measure, BigInteger.valueOf(event.getMeasure(measure)).multiply(sign), BigInteger::add);
    }
  }
}
