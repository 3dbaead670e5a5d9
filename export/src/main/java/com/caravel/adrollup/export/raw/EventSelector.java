package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.event.EventIds;
import com.caravel.adrollup.model.event.EventType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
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
    @Nullable Integer hourOfDay,
    @Nullable Integer dayOfWeek,
    boolean includeVoid) {
  /** Returns a test of eventIds on ids in the form of {@link EventIds}. */
  Predicate<ByteBuffer> createIdMatcher() {
    if (eventIds == null) {
      return _ -> true;
    }
    Set<ByteBuffer> encodedIds =
        eventIds.stream().map(EventIds::encode).map(ByteBuffer::wrap).collect(Collectors.toSet());
    return encodedIds.size() == 1 ? encodedIds.iterator().next()::equals : encodedIds::contains;
  }
}
