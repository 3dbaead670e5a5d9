package com.caravel.adrollup.sql.catalog;

import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.ObjectReference;
import com.caravel.adrollup.sql.type.SqlType;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables of the database: {@code events}, {@code adrollup.completeness}, and the parts of
 * {@code pg_catalog} and {@code information_schema} that tools read. Immutable.
 */
public final class Catalog {
  public static final String DATABASE = "adrollup";
  public static final String EVENTS = "events";
  public static final String PUBLIC_SCHEMA = "public";
  public static final String SYSTEM_SCHEMA = "pg_catalog";
  public static final String OWN_SCHEMA = "adrollup";

  static final Map<String, Long> SCHEMA_OIDS =
      new TreeMap<>(
          Map.of(
              SYSTEM_SCHEMA,
              11L,
              PUBLIC_SCHEMA,
              2200L,
              "information_schema",
              13_000L,
              OWN_SCHEMA,
              16_384L));
  private static final long EVENTS_OID = 16_385;
  private static final List<Table> FIXED_TABLES = readTables();

  private final List<EventColumn> eventColumns;
  private final List<Table> tables = new ArrayList<>();

  public Catalog(List<EventColumn> eventColumns) {
    this.eventColumns = eventColumns;
    tables.add(
        new Table(
            EVENTS_OID,
            PUBLIC_SCHEMA,
            EVENTS,
            eventColumns.stream()
                .map(column -> new Table.Column(column.name(), column.type()))
                .toList()));
    tables.addAll(FIXED_TABLES);
  }

  public List<EventColumn> getEventColumns() {
    return eventColumns;
  }

  public List<Table> getTables() {
    return tables;
  }

  /** Returns a table, or null. An empty {@code schema} selects pg_catalog and public. */
  public @Nullable Table findTable(String schema, String name) {
    return tables.stream()
        .filter(
            table ->
                table.name().equals(name)
                    && (schema.isEmpty() ? isVisible(table) : table.schema().equals(schema)))
        .findFirst()
        .orElse(null);
  }

  public Table getTable(String schema, String name) {
    Table table = findTable(schema, name);
    if (table == null) {
      throw SqlState.UNDEFINED_TABLE.createError(
          "relation \"%s\" does not exist".formatted(schema.isEmpty() ? name : schema + "." + name),
          "The tables are events and adrollup.completeness.");
    }
    return table;
  }

  /** Returns whether the name of {@code table} needs no schema. */
  public static boolean isVisible(Table table) {
    return table.schema().equals(PUBLIC_SCHEMA) || table.schema().equals(SYSTEM_SCHEMA);
  }

  /** Returns the object of a type such as regclass, by its Long oid or String name. */
  public ObjectReference resolveObject(SqlType type, Object oidOrName) {
    Stream<ObjectReference> objects =
        switch (type) {
          case REGCLASS ->
              tables.stream()
                  .map(
                      table ->
                          new ObjectReference(
                              table.oid(),
                              (isVisible(table) ? "" : table.schema() + ".") + table.name()));
          case REGTYPE ->
              Arrays.stream(SqlType.values())
                  .map(known -> new ObjectReference(known.getOid(), known.toString()));
          case REGNAMESPACE ->
              SCHEMA_OIDS.entrySet().stream()
                  .map(entry -> new ObjectReference(entry.getValue(), entry.getKey()));
          default -> Stream.of(new ObjectReference(0, "-"), new ObjectReference(750, "array_in"));
        };
    if (oidOrName instanceof Long oid) {
      return objects
          .filter(object -> object.oid() == oid)
          .findFirst()
          .orElse(new ObjectReference(oid, oid == 0 ? "-" : oid.toString()));
    }
    String name =
        oidOrName.toString().replace("\"", "").replaceFirst("^(pg_catalog|public)\\.", "");
    SqlType namedType = type == SqlType.REGTYPE ? SqlType.findByName(name) : null;
    return objects
        .filter(
            object ->
                object.name().equalsIgnoreCase(namedType == null ? name : namedType.toString()))
        .findFirst()
        .orElseThrow(
            () ->
                (type == SqlType.REGCLASS ? SqlState.UNDEFINED_TABLE : SqlState.UNDEFINED_OBJECT)
                    .createError("%s \"%s\" does not exist".formatted(type, oidOrName)));
  }

  /** Reads lines of an oid, a qualified name, and columns as {@code name} or {@code name:type}. */
  private static List<Table> readTables() {
    try (InputStream input =
        Objects.requireNonNull(Catalog.class.getResourceAsStream("tables.txt"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .replace("\n ", "")
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(Catalog::parseTable)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Table parseTable(String line) {
    String[] words = line.split("[ .]", -1);
    return new Table(
        Long.parseLong(words[0]),
        words[1],
        words[2],
        Arrays.stream(words)
            .skip(3)
            .map(word -> word.split(":", -1))
            .map(
                parts ->
                    new Table.Column(
                        parts[0],
                        parts.length == 1
                            ? SqlType.TEXT
                            : Objects.requireNonNull(SqlType.findByName(parts[1]), parts[1])))
            .toList());
  }
}
