package com.caravel.adrollup.sql.catalog;

import com.caravel.adrollup.model.time.ZoneDatabase;
import com.caravel.adrollup.sql.type.ObjectReference;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of the system tables. A table that is not handled here is empty. */
public final class CatalogRows {
  private static final long OWNER_OID = 10;
  private static final long COLLATION_OID = 100;

  private final Catalog catalog;
  private final String user;

  public CatalogRows(Catalog catalog, String user) {
    this.catalog = catalog;
    this.user = user;
  }

  /** Returns the rows of {@code table}, as values by column name. */
  public Stream<Map<String, Object>> listRows(Table table, Map<String, String> settings) {
    Stream<Table> tables = catalog.getTables().stream();
    return switch (table.name()) {
      case "pg_class", "tables" -> tables.map(this::describeTable);
      case "pg_tables", "pg_stat_user_tables" ->
          tables.filter(listed -> !isSystemTable(listed)).map(this::describeTable);
      case "pg_attribute", "columns" ->
          tables.flatMap(
              listed ->
                  IntStream.range(0, listed.columns().size())
                      .mapToObj(index -> describeColumn(listed, index)));
      case "table_privileges" ->
          tables.map(
              listed ->
                  extendRow(
                      describeTable(listed),
                      "grantor",
                      user,
                      "grantee",
                      user,
                      "privilege_type",
                      "SELECT",
                      "is_grantable",
                      "NO"));
      case "pg_namespace", "schemata" ->
          Catalog.SCHEMA_OIDS.entrySet().stream()
              .map(
                  schema ->
                      createRow(
                          "oid",
                          schema.getValue(),
                          "nspname",
                          schema.getKey(),
                          "nspowner",
                          OWNER_OID,
                          "catalog_name",
                          Catalog.DATABASE,
                          "schema_name",
                          schema.getKey(),
                          "schema_owner",
                          user));
      case "pg_type" -> Arrays.stream(SqlType.values()).map(CatalogRows::describeType);
      case "pg_database" ->
          Stream.of(
              createRow(
                  "oid",
                  5L,
                  "datname",
                  Catalog.DATABASE,
                  "datdba",
                  OWNER_OID,
                  "encoding",
                  6L,
                  "datlocprovider",
                  "c",
                  "datallowconn",
                  true,
                  "datconnlimit",
                  -1L,
                  "datcollate",
                  "C",
                  "datctype",
                  "C.UTF-8"));
      case "pg_roles", "pg_user" ->
          Stream.of(
              createRow(
                  "oid",
                  OWNER_OID,
                  "usesysid",
                  OWNER_OID,
                  "rolname",
                  user,
                  "usename",
                  user,
                  "rolcanlogin",
                  true,
                  "rolinherit",
                  true,
                  "rolconnlimit",
                  -1L));
      case "pg_am" -> Stream.of(createRow("oid", 2L, "amname", "heap", "amtype", "t"));
      case "pg_collation" ->
          Stream.of(createRow("oid", COLLATION_OID, "collname", "default", "collnamespace", 11L));
      case "pg_settings" ->
          settings.entrySet().stream()
              .map(setting -> createRow("name", setting.getKey(), "setting", setting.getValue()));
      case "pg_timezone_names" ->
          ZoneDatabase.getInstalled().listIds().stream().map(id -> createRow("name", id));
      default -> Stream.of();
    };
  }

  /** Returns the value of a column that a row omits. In pg_catalog, most columns are not null. */
  public static @Nullable Object getDefaultValue(Table table, Table.Column column) {
    return !table.schema().equals(Catalog.SYSTEM_SCHEMA)
        ? null
        : switch (column.type()) {
          case BOOL -> false;
          case INT2, INT4, OID -> 0L;
          case CHAR -> "";
          case REGPROC -> new ObjectReference(0, "-");
          default -> null;
        };
  }

  private static boolean isSystemTable(Table table) {
    return !table.schema().equals(Catalog.PUBLIC_SCHEMA)
        && !table.schema().equals(Catalog.OWN_SCHEMA);
  }

  private Map<String, Object> describeTable(Table table) {
    return createRow(
        "oid",
        table.oid(),
        "relid",
        table.oid(),
        "relname",
        table.name(),
        "relnamespace",
        Catalog.SCHEMA_OIDS.getOrDefault(table.schema(), 0L),
        "relowner",
        OWNER_OID,
        "relam",
        2L,
        "reltuples",
        -1.0,
        "relpersistence",
        "p",
        "relkind",
        "r",
        "relnatts",
        (long) table.columns().size(),
        "relispopulated",
        true,
        "relreplident",
        "d",
        "schemaname",
        table.schema(),
        "tablename",
        table.name(),
        "tableowner",
        user,
        "table_catalog",
        Catalog.DATABASE,
        "table_schema",
        table.schema(),
        "table_name",
        table.name(),
        "table_type",
        "BASE TABLE",
        "is_insertable_into",
        "NO",
        "is_typed",
        "NO");
  }

  private Map<String, Object> describeColumn(Table table, int index) {
    Table.Column column = table.columns().get(index);
    SqlType type = column.type();
    boolean isNullable =
        !table.name().equals(Catalog.EVENTS) || !catalog.getEventColumns().get(index).isNeverNull();
    Map<String, Object> row =
        createRow(
            "attrelid",
            table.oid(),
            "attname",
            column.name(),
            "atttypid",
            (long) type.getOid(),
            "attlen",
            (long) type.getLength(),
            "attnum",
            index + 1L,
            "atttypmod",
            -1L,
            "attstattarget",
            -1L,
            "attstorage",
            "p",
            "attnotnull",
            !isNullable,
            "attislocal",
            true,
            "attcollation",
            getCollation(type),
            "table_catalog",
            Catalog.DATABASE,
            "table_schema",
            table.schema(),
            "table_name",
            table.name(),
            "column_name",
            column.name(),
            "ordinal_position",
            index + 1L,
            "is_nullable",
            isNullable ? "YES" : "NO",
            "data_type",
            type.isArray() ? "ARRAY" : type.toString(),
            "udt_catalog",
            Catalog.DATABASE,
            "udt_schema",
            Catalog.SYSTEM_SCHEMA,
            "udt_name",
            type.getCatalogName(),
            "is_identity",
            "NO",
            "is_generated",
            "NEVER",
            "is_updatable",
            "NO");
    return type.isInteger()
        ? extendRow(
            row,
            "numeric_precision",
            (long) Byte.SIZE * type.getLength(),
            "numeric_precision_radix",
            2L,
            "numeric_scale",
            0L)
        : row;
  }

  private static Map<String, Object> describeType(SqlType type) {
    SqlType arrayType = type.findArrayType();
    String category =
        switch (type.getCategory()) {
          case OBJECT -> "N";
          default -> type.getCategory().name().substring(0, 1);
        };
    return createRow(
        "oid",
        (long) type.getOid(),
        "typname",
        type.getCatalogName(),
        "typnamespace",
        11L,
        "typowner",
        OWNER_OID,
        "typlen",
        (long) type.getLength(),
        "typtype",
        type.getCategory() == SqlType.Category.PSEUDO ? "p" : "b",
        "typcategory",
        category,
        "typisdefined",
        true,
        "typdelim",
        ",",
        "typelem",
        type.isArray() ? (long) type.getElementType().getOid() : 0L,
        "typarray",
        arrayType == null ? 0L : (long) arrayType.getOid(),
        "typinput",
        type.isArray() ? new ObjectReference(750, "array_in") : new ObjectReference(0, "-"),
        "typtypmod",
        -1L,
        "typcollation",
        getCollation(type));
  }

  private static long getCollation(SqlType type) {
    return type.getCategory() == SqlType.Category.STRING ? COLLATION_OID : 0;
  }

  private static Map<String, Object> createRow(Object... namesAndValues) {
    return extendRow(new HashMap<>(), namesAndValues);
  }

  private static Map<String, Object> extendRow(Map<String, Object> row, Object... namesAndValues) {
    for (int index = 0; index < namesAndValues.length; index += 2) {
      row.put((String) namesAndValues[index], namesAndValues[index + 1]);
    }
    return row;
  }
}
