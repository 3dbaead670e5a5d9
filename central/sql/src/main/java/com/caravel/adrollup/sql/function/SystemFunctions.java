package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.sql.catalog.Catalog;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import com.caravel.adrollup.sql.type.ObjectReference;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The functions with which tools inspect the session and the catalog. */
final class SystemFunctions {
  private SystemFunctions() {}

  static void register(Functions functions) {
    functions.add(
        "version():text", call -> "PostgreSQL " + call.getContext().findSetting("server_version"));
    functions.add("current_database():name current_catalog():name", _ -> Catalog.DATABASE);
    functions.add("current_schema():name", _ -> Catalog.PUBLIC_SCHEMA);
    functions.add(
        "current_schemas(bool):name[]",
        call ->
            call.get(0).equals(true)
                ? List.of(Catalog.SYSTEM_SCHEMA, Catalog.PUBLIC_SCHEMA)
                : List.of(Catalog.PUBLIC_SCHEMA));
    functions.add(
        "current_user():name current_role():name session_user():name user():name pg_get_userbyid(oid):name",
        call -> call.getContext().getUser());
    functions.add(
        "current_setting(text|text,bool):text",
        call -> {
          String value = call.getContext().findSetting(call.getText(0));
          if (value == null && (call.getCount() == 1 || call.get(1).equals(false))) {
            throw SqlState.UNDEFINED_OBJECT.createError(
                "unrecognized configuration parameter \"" + call.getText(0) + "\"");
          }
          return value;
        });
    functions.add(
        "set_config(text,text,bool):text",
        call -> {
          call.getContext()
              .changeSetting(call.getText(0), call.getText(1), call.get(2).equals(true));
          return call.getContext().findSetting(call.getText(0));
        });
    functions.add("pg_encoding_to_char(int4):name", _ -> "UTF8");
    functions.add(
        "pg_is_in_recovery():bool pg_relation_is_publishable(oid):bool pg_is_other_temp_schema(oid):bool",
        _ -> false);
    functions.add(
        "pg_type_is_visible(oid):bool pg_function_is_visible(oid):bool pg_collation_is_visible(oid):bool",
        _ -> true);
    functions.add("pg_backend_pid():int4", call -> (long) call.getContext().getProcessId());
    functions.add("pg_my_temp_schema():oid", _ -> 0L);
    functions.add(
        "pg_table_is_visible(oid):bool",
        call ->
            call.getContext().getCatalog().getTables().stream()
                .anyMatch(table -> table.oid() == call.getLong(0) && Catalog.isVisible(table)));
    for (String object : List.of("table", "any_column", "schema", "database")) {
      functions.add(
          "has_" + object + "_privilege(text,text|oid,text|text,text,text|text,oid,text):bool",
          call ->
              call.getText(call.getCount() - 1)
                  .toLowerCase(Locale.ROOT)
                  .matches(".*(select|usage|connect).*"));
    }
    functions.add(
        "format_type(oid,int4):text",
        SqlFunction.Form.NULLABLE,
        call ->
            call.find(0) == null
                ? null
                : call.getContext().resolveObject(SqlType.REGTYPE, call.get(0)).name());
    functions.add("to_regtype(text):regtype", call -> findObject(call, SqlType.REGTYPE));
    functions.add("to_regclass(text):regclass", call -> findObject(call, SqlType.REGCLASS));
    // No table has a comment, default, index, constraint or size on this node.
    functions.add(
        "obj_description(oid|oid,text):text col_description(oid,int4):text shobj_description(oid,text):text"
            + " pg_get_expr(text,oid|text,oid,bool):text pg_get_indexdef(oid|oid,int4,bool):text pg_get_constraintdef(oid|oid,bool):text"
            + " pg_get_viewdef(oid|oid,bool):text pg_get_triggerdef(oid|oid,bool):text pg_get_partkeydef(oid):text pg_get_serial_sequence(text,text):text"
            + " pg_get_statisticsobjdef_columns(oid):text pg_get_function_result(oid):text pg_get_function_arguments(oid):text pg_tablespace_location(oid):text"
            + " pg_table_size(oid):int8 pg_relation_size(oid):int8 pg_total_relation_size(oid):int8 pg_database_size(oid|text):int8",
        _ -> null);
    functions.add("pg_size_pretty(int8):text", call -> call.getLong(0) + " bytes");
  }

  private static @Nullable ObjectReference findObject(Arguments call, SqlType type) {
    try {
      return call.getContext().resolveObject(type, call.getText(0));
    } catch (SqlException _) {
      return null;
    }
  }
}
