package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.event.EventType;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on an event's fields other than its dimensions. A null component matches every event.
 *
 * @param hourOfDay 0 to 23, in the query's zone
 * @param dayOfWeek 1 (Monday) to 7, in the query's zone
 */
public record EventSelector(
    @Nullable EventType type,
    @Nullable String eventId,
    @Nullable Integer hourOfDay,
    @Nullable Integer dayOfWeek,
    boolean includeVoid) {}
