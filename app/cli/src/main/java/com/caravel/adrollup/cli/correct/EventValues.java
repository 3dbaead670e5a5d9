package com.caravel.adrollup.cli.correct;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.Amount;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.Measure;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/**
 * An event as one flat JSON object, so that a merge treats each declared field on its own. Those
 * have names such as {@code amounts/2}, and are absent or null if they have their defaults.
 */
final class EventValues {
  private static final String DECLARED = "declared";
  private static final List<String> SECTIONS = List.of("tuples", "amounts");

  private EventValues() {}

  static String getAmountName(Measure amount) {
    return amount.isDeclared()
        ? "amounts/" + amount.getAmountNumber()
        : Amount.BUILT_IN.get(amount.getAmountNumber()).name();
  }

  static ObjectNode flattenEvent(Event event) {
    ObjectNode values = Json.MAPPER.valueToTree(event);
    JsonNode declared = values.remove(DECLARED);
    if (declared != null) {
      for (String section : SECTIONS) {
        declared.path(section).forEachEntry((key, value) -> values.set(section + "/" + key, value));
      }
    }
    return values;
  }

  static Event restoreEvent(ObjectNode values) {
    ObjectNode event = Json.MAPPER.createObjectNode();
    ObjectNode declared = event.putObject(DECLARED);
    SECTIONS.forEach(declared::putObject);
    values.forEachEntry(
        (name, value) -> {
          int separator = name.indexOf('/');
          if (separator < 0) {
            event.set(name, value);
          } else if (!value.isNull()) {
            declared
                .withObjectProperty(name.substring(0, separator))
                .set(name.substring(separator + 1), value);
          }
        });
    return Json.MAPPER.convertValue(event, Event.class);
  }
}
