package com.caravel.adrollup.model.schema;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.event.DeclaredValues;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.FieldNames;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the two JSON forms of an event. The mapped form of {@link Event} has declared
 * fields and types by number, and the public API has them by name. Immutable.
 */
public final class EventJson {
  private static final String DECLARED = "declared";
  private static final String TYPE = "type";

  private final Schema schema;
  private final List<DeclaredField> fields;

  public EventJson(Schema schema) {
    this.schema = schema;
    fields = schema.selectFields(kind -> kind.isDimension() || kind.isAmount());
  }

  public Schema getSchema() {
    return schema;
  }

  /** Returns event as a site accepts it. See {@link #nameFields}. */
  public ObjectNode writeEvent(Event event) {
    ObjectNode json = Json.MAPPER.valueToTree(event);
    nameFields(json);
    return json;
  }

  /**
   * Converts each mapped event or identity in tree. An event gets all active fields, and no retired
   * one. Throws {@code schema_outdated} if it has a value that is in neither.
   */
  public void nameFields(JsonNode tree) {
    if (!(tree instanceof ObjectNode object) || !object.has(TYPE)) {
      tree.forEach(this::nameFields);
      return;
    }
    if (object.get(TYPE).isInt()) {
      object.put(TYPE, schema.getTypeName(EventType.fromCode(object.get(TYPE).intValue())));
    }
    if (object.has("revision")) {
      JsonNode declared = object.remove(DECLARED);
      putValues(
          declared == null
              ? DeclaredValues.NONE
              : Json.MAPPER.convertValue(declared, DeclaredValues.class),
          object);
    }
  }

  /**
   * Reads an event by names, whose times are in epoch milliseconds. Returns null if the schema
   * lacks its type or one of its fields.
   */
  public @Nullable Event readEvent(ObjectNode json) throws IOException {
    ObjectNode builtIn = json.deepCopy();
    DeclaredValues values = DeclaredValues.NONE;
    for (DeclaredField field : fields) {
      JsonNode value = builtIn.remove(field.name());
      if (value != null && field.kind().isAmount()) {
        values = values.withAmount(field.toAmount().measure(), value.asLong());
      } else if (value != null) {
        values =
            values.withValue(
                field.toDimension(),
                field.kind() == FieldKind.INTEGER ? (Object) value.asLong() : value.asText());
      }
    }
    EventType type = FieldNames.of(schema).getEventTypes().get(json.path(TYPE).asText());
    if (type == null
        || !builtIn.propertyStream().allMatch(field -> SchemaRules.isBuiltInName(field.getKey()))) {
      return null;
    }
    Event event = Json.MAPPER.treeToValue(builtIn.put(TYPE, (int) type.getCode()), Event.class);
    return values.isEmpty() ? event : event.toBuilder().setDeclared(values).build();
  }

  private void putValues(DeclaredValues values, ObjectNode target) {
    values.listGroups().forEach(schema::checkUsable);
    values.listAmounts().forEach(schema::checkUsable);
    for (DeclaredField field : fields) {
      if (!field.isActive()) {
        continue;
      }
      switch (field.kind().isAmount()
          ? (Object) values.getAmount(field.toAmount().measure())
          : values.getValue(field.toDimension())) {
        case Long number -> target.put(field.name(), number);
        case Object text -> target.put(field.name(), (String) text);
      }
    }
  }
}
