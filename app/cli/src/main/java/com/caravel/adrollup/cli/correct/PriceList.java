package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.ingest.EventField;
import com.caravel.adrollup.ingest.EventRecord;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventBuilder;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.Measure;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** The events that the files of {@code reprice} name, with their new amounts. */
final class PriceList implements CorrectionFiles.RowVisitor {
  /** An absent amount keeps the stored one. */
  private record Price(Map<Measure, Long> amounts, String reason) {
    Set<String> listAssignedFields() {
      return amounts.keySet().stream().map(EventValues::getAmountName).collect(Collectors.toSet());
    }

    Event applyTo(Event event) {
      EventBuilder builder =
          event.toBuilder()
              .setCostMicros(amounts.getOrDefault(Measure.COST_MICROS, event.costMicros()))
              .setRevenueMicros(
                  amounts.getOrDefault(Measure.REVENUE_MICROS, event.revenueMicros()));
      amounts.forEach(
          (amount, value) -> {
            if (amount.isDeclared()) {
              builder.setDeclaredAmount(amount, value);
            }
          });
      return builder.build();
    }
  }

  private final Map<EventIdentity, Price> pricesByIdentity = new LinkedHashMap<>();

  @Override
  public void visitRow(EventRecord row) {
    Map<Measure, Long> amounts = new HashMap<>();
    amounts.compute(Measure.COST_MICROS, (_, _) -> EventKey.findLong(row, EventField.COST_MICROS));
    amounts.compute(
        Measure.REVENUE_MICROS, (_, _) -> EventKey.findLong(row, EventField.REVENUE_MICROS));
    for (EventField field : row.getSchema().listDeclaredFields()) {
      if (field.getAmount() != null && row.hasValue(field)) {
        amounts.put(field.getAmount(), row.getLong(field));
      }
    }
    if (amounts.isEmpty()) {
      throw new IllegalArgumentException(
          "it has neither cost_micros nor revenue_micros nor a declared amount");
    }
    Price price = new Price(Map.copyOf(amounts), row.getString(EventField.REASON));
    Price earlier = pricesByIdentity.putIfAbsent(EventKey.of(row).toIdentity(), price);
    if (earlier != null && !earlier.amounts().equals(amounts)) {
      throw new IllegalArgumentException("an earlier record gives this event other amounts");
    }
  }

  /** Reprices the events that are stored, and returns the others. */
  List<EventKey> applyPrices(StoredEvents stored, Corrector corrector)
      throws IOException, InterruptedException {
    stored.visitIdentities(
        List.copyOf(pricesByIdentity.keySet()),
        event -> {
          Price price = Objects.requireNonNull(pricesByIdentity.remove(event.getIdentity()));
          corrector.correctEvent(
              event, price.applyTo(event), price.listAssignedFields(), price.reason());
        });
    return pricesByIdentity.keySet().stream().map(EventKey::of).toList();
  }
}
