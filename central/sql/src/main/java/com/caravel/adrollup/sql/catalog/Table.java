package com.caravel.adrollup.sql.catalog;

import com.caravel.adrollup.sql.type.SqlType;
import java.util.List;

/** A table that clients can list and query. */
public record Table(long oid, String schema, String name, List<Column> columns) {
  /** A column of a table or a result. */
  public record Column(String name, SqlType type) {}
}
