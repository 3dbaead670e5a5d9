package com.caravel.adrollup.billing;

import com.caravel.adrollup.query.result.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * A statement's entry in the list.
 *
 * @param createdAt null for format version 1, which did not record it
 * @param replacedBy the id of the statement that cancels this one
 */
public record StatementSummary(
    String id,
    StatementPeriod period,
    @Nullable Timestamp createdAt,
    @Nullable String replacedBy) {}
