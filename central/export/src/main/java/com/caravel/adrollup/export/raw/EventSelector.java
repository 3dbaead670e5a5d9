package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.EventType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Conditions on an event's fields other than its dimensions. A null component matches every event.
 *
 * @param hourOfDay 0 to 23, in the query's zone
 * @param dayOfWeek 1 (Monday) to 7, in the query's zone
 */
public record EventSelector(
    @Nullable EventType type,
    @Nullable List<String> eventIds,
    @Nullable List<EventIdentity> identities,
    @Nullable Integer hourOfDay,
    @Nullable Integer dayOfWeek,
    boolean includeVoid) {
  /** Returns a test of eventIds on ids in the form of {@link EventIds}. */
  Predicate<ByteBuffer> createIdMatcher() {
    return eventIds == null
        ? _ -> true
        : eventIds.stream()
                .map(id -> ByteBuffer.wrap(EventIds.encode(id)))
                .collect(Collectors.toSet())
            ::contains;
  }
}
