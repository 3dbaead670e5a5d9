package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.store.RowFilter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rejects rows before they are decoded, by id and by the conjuncts that read one dimension group.
 * {@link BatchMatcher} decides on the rest.
 */
final class ScanPrefilter implements RowFilter {
  private final Map<DimensionGroup, Filter> filtersByGroup = new TreeMap<>();
  private final List<Filter.IdIn> advertiserFilters = new ArrayList<>();
  private final Predicate<ByteBuffer> idMatcher;
  private final @Nullable Map<Long, long[]> timesByAdvertiser;
  private final @Nullable EventType type;
  private final EventScan.RowDemand demand;

  ScanPrefilter(Filter filter, EventSelector selector, EventScan.RowDemand demand) {
    this.demand = demand;
    type = selector.type();
    idMatcher = selector.createIdMatcher();
    timesByAdvertiser = selector.identities() == null ? null : groupTimes(selector.identities());
    for (Filter conjunct : filter.getConjuncts()) {
      if (conjunct instanceof Filter.IdIn ids && ids.dimension() == Dimension.ADVERTISER) {
        advertiserFilters.add(ids);
      }
    }
    Set<DimensionGroup> groups = new TreeSet<>(DimensionGroup.ALL);
    filter.getDimensions().forEach(dimension -> groups.add(dimension.getGroup()));
    for (DimensionGroup group : groups) {
      filtersByGroup.put(
          group,
          new Filter.All(
              filter.getConjuncts().stream()
                  .filter(conjunct -> !conjunct.readsEventType())
                  .filter(
                      conjunct ->
                          conjunct.getDimensions().stream()
                              .allMatch(dimension -> dimension.getGroup() == group))
                  .toList()));
    }
  }

  @Override
  public List<DimensionGroup> getGroups() {
    return List.copyOf(filtersByGroup.keySet());
  }

  @Override
  public boolean acceptsTuple(DimensionGroup group, byte[] tuple) {
    return BatchMatcher.matchesTuple(
        Objects.requireNonNull(filtersByGroup.get(group)), tuple, 0, tuple.length);
  }

  @Override
  public boolean acceptsId(long advertiser, int typeCode, byte[] id) {
    return idMatcher.test(ByteBuffer.wrap(id))
        && (type == null || type.getCode() == typeCode)
        && demand.needsId(advertiser, typeCode, id);
  }

  @Override
  public long getStartTimeMs(long advertiser) {
    return advertiserFilters.stream().allMatch(ids -> ids.matchesId(advertiser))
        ? demand.getStartTimeMs(advertiser)
        : Long.MAX_VALUE;
  }

  @Override
  public long @Nullable [] getTimesMs(long advertiser) {
    return timesByAdvertiser == null
        ? null
        : timesByAdvertiser.getOrDefault(advertiser, new long[0]);
  }

  private static Map<Long, long[]> groupTimes(List<EventIdentity> identities) {
    return identities.stream()
        .collect(
            Collectors.groupingBy(
                EventIdentity::advertiser,
                Collectors.collectingAndThen(
                    Collectors.toList(),
                    group ->
                        group.stream()
                            .mapToLong(EventIdentity::eventTimeMs)
                            .sorted()
                            .distinct()
                            .toArray())));
  }
}
