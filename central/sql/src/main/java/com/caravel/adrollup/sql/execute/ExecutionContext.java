package com.caravel.adrollup.sql.execute;

import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.function.FunctionContext;
import com.caravel.adrollup.sql.report.ReadLog;
import java.util.Map;
import java.util.stream.Stream;

/** What an execution needs of its session. */
public interface ExecutionContext extends FunctionContext, ReadLog {
  /** Returns the rows of a system table, as values by column name. */
  Stream<Map<String, Object>> listRows(Table table);
}
