package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.cli.query.TextTable;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.fasterxml.jackson.databind.node.ArrayNode;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The effect of corrections on the sums of each advertiser. Not thread-safe. */
public final class CorrectionTotals {
  private final Map<Long, Map<String, BigInteger>> changesByAdvertiser = new TreeMap<>();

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

  public void printTable(PrintWriter output) {
    ArrayNode rows = Json.MAPPER.createArrayNode();
    changesByAdvertiser.forEach(
        (advertiser, changes) ->
            changes.forEach(rows.addObject().put("advertiser", advertiser)::put));
    TextTable.printRows(rows, output);
  }

  private void addEvent(Event event, BigInteger sign) {
    if (event.isVoid()) {
      return;
    }
    Map<String, BigInteger> changes =
        changesByAdvertiser.computeIfAbsent(event.advertiser(), _ -> new LinkedHashMap<>());
    for (EventType type : EventType.BUILT_IN) {
      changes.merge(
          type.getApiName() + "s", type == event.type() ? sign : BigInteger.ZERO, BigInteger::add);
    }
    changes.merge(
        "cost_micros", BigInteger.valueOf(event.costMicros()).multiply(sign), BigInteger::add);
    changes.merge(
        "revenue_micros",
        BigInteger.valueOf(event.revenueMicros()).multiply(sign),
        BigInteger::add);
  }
}
