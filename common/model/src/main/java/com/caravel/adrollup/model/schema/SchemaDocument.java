package com.caravel.adrollup.model.schema;

import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * The public JSON form of a {@link Schema}: a {@link SchemaFile} of its declared fields, and a list
 * of their numbers, states and times of declaration.
 */
public final class SchemaDocument {
  /** The route of the document, on nodes of both roles. */
  public static final String PATH = "/v1/schema";

  private SchemaDocument() {}

  public static ObjectNode writeDocument(Schema schema) {
    ObjectNode document = writeFile(schema);
    ArrayNode declarations = document.putArray(SchemaFile.DECLARATIONS);
    for (DeclaredField field : schema.fields()) {
      declarations
          .addObject()
          .put("name", field.name())
          .put("kind", field.kind().getApiName())
          .put("number", field.number())
          .put("state", field.state().getApiName())
          .put(
              "declared_at",
              field.state() == FieldState.STAGED
                  ? null
                  : Instant.ofEpochMilli(field.declaredAtMs()).toString());
    }
    return document;
  }

  /** Returns the file that declares the fields of schema. */
  public static ObjectNode writeFile(Schema schema) {
    ObjectNode file = Json.MAPPER.createObjectNode();
    ObjectNode dimensions = file.putObject(SchemaFile.DIMENSIONS);
    ObjectNode types = file.putObject(SchemaFile.EVENT_TYPES);
    ObjectNode amounts = file.putObject(SchemaFile.AMOUNTS);
    ObjectNode metrics = file.putObject(SchemaFile.METRICS);
    for (DeclaredField field : schema.fields()) {
      ObjectNode entry =
          switch (field.kind()) {
            case STRING, INTEGER ->
                dimensions.putObject(field.name()).put("type", field.kind().getApiName());
            case EVENT_TYPE -> types.putObject(field.name()).put("metric", field.definition());
            case MONEY, QUANTITY ->
                amounts.putObject(field.name()).put("money", field.kind() == FieldKind.MONEY);
            case METRIC -> metrics.putObject(field.name()).put("formula", field.definition());
          };
      if (field.rawOnly()) {
        entry.put("rollup", false);
      }
      if (field.state() == FieldState.RETIRED) {
        entry.put("retired", true);
      } else if (field.kind() == FieldKind.METRIC) {
        metrics.put(field.name(), field.definition());
      }
    }
    return file;
  }

  /** Reads a result of {@link #writeDocument}. */
  public static Schema readDocument(JsonNode document) {
    List<SchemaFile.Entry> entries = SchemaFile.parseFile(document.toString()).entries();
    List<DeclaredField> fields = new ArrayList<>();
    for (JsonNode declaration : document.path(SchemaFile.DECLARATIONS)) {
      SchemaFile.Entry entry =
          entries.stream()
              .filter(
                  candidate ->
                      candidate.name().equals(declaration.path("name").asText())
                          && candidate
                              .kind()
                              .getApiName()
                              .equals(declaration.path("kind").asText()))
              .findFirst()
              .orElseThrow();
      fields.add(
          new DeclaredField(
              entry.name(),
              entry.kind(),
              declaration.required("number").asInt(),
              entry.definition(),
              Boolean.FALSE.equals(entry.rollup()),
              Json.MAPPER.convertValue(declaration.required("state"), FieldState.class),
              declaration.hasNonNull("declared_at")
                  ? Instant.parse(declaration.get("declared_at").asText()).toEpochMilli()
                  : 0));
    }
    return new Schema(fields);
  }
}
