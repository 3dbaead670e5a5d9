package com.caravel.adrollup.sql.report;

import com.caravel.adrollup.sql.plan.Cursor;
import com.caravel.adrollup.sql.plan.Plan;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that an aggregate reads. Each can stand for many events.
 *
 * @param scanRows replaces the rows of {@code scan}, which is in the aggregate's input
 * @param arguments gives, for each call, the value to accumulate: for sum, avg and count the total
 *     over the row's events
 * @param hasRowPerGroup whether no two rows belong to the same group
 */
public record AggregateInput(
    Plan.EventScan scan,
    Supplier<Cursor> scanRows,
    List<Supplier<@Nullable Object>> arguments,
    LongSupplier eventCount,
    boolean hasRowPerGroup) {}
