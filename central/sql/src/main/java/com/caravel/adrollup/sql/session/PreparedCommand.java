package com.caravel.adrollup.sql.session;

import com.caravel.adrollup.sql.catalog.Table;
import com.caravel.adrollup.sql.parse.Command;
import com.caravel.adrollup.sql.plan.BoundQuery;
import com.caravel.adrollup.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command whose parameters and result columns are known.
 *
 * @param query the plan of a command that has a query
 * @param columns null if the command returns no rows
 */
public record PreparedCommand(
    Command command,
    @Nullable BoundQuery query,
    List<SqlType> parameterTypes,
    @Nullable List<Table.Column> columns) {}
