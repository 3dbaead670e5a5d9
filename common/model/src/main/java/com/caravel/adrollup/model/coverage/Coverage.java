package com.caravel.adrollup.model.coverage;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of log batches: for each stream, a set of offset ranges. Inventories,
 * checkpoints, manifests and releases are coverages. Streams and ranges iterate in ascending order.
 */
public final class Coverage {
  public static final Coverage EMPTY = new Coverage(new TreeMap<>());

  // Every list is normalized and non-empty, so equal sets have equal maps.
  private final NavigableMap<StreamId, List<OffsetRange>> rangesByStream;

  private Coverage(NavigableMap<StreamId, List<OffsetRange>> rangesByStream) {
    this.rangesByStream = rangesByStream;
  }

  /** Returns the offsets in [start, end) of stream. */
  public static Coverage of(StreamId stream, long start, long end) {
    return of(stream, new OffsetRange(start, end));
  }

  public static Coverage of(StreamId stream, OffsetRange range) {
    return of(Map.of(stream, List.of(range)));
  }

  /** Returns the union of ranges, which may be empty, unordered and overlapping. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Coverage of(Map<StreamId, List<OffsetRange>> ranges) {
    NavigableMap<StreamId, List<OffsetRange>> result = new TreeMap<>();
    ranges.forEach(
        (stream, streamRanges) -> putRanges(result, stream, normalizeRanges(streamRanges)));
    return new Coverage(result);
  }

  /** Returns this coverage with the offsets in [start, end) of stream added. */
  public Coverage with(StreamId stream, long start, long end) {
    return union(of(stream, start, end));
  }

  public Coverage union(Coverage other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    return other.combineInto(new TreeMap<>(rangesByStream), this, RangeOperation.UNION);
  }

  public Coverage intersection(Coverage other) {
    return combineInto(new TreeMap<>(), other, RangeOperation.INTERSECTION);
  }

  /** Returns the batches that are in this coverage and not in other. */
  public Coverage difference(Coverage other) {
    return combineInto(new TreeMap<>(), other, RangeOperation.DIFFERENCE);
  }

  public boolean containsAll(Coverage other) {
    for (var entry : other.rangesByStream.entrySet()) {
      if (!RangeOperation.DIFFERENCE.apply(entry.getValue(), getRanges(entry.getKey())).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  public boolean contains(StreamId stream, long offset) {
    List<OffsetRange> ranges = getRanges(stream);
    int index =
        Collections.binarySearch(
            ranges, new OffsetRange(offset, offset), Comparator.comparingLong(OffsetRange::start));
    return index >= 0 || (index < -1 && ranges.get(-index - 2).contains(offset));
  }

  /** Returns the part that belongs to the streams of one site group. */
  public Coverage filterByGroup(String group) {
    return new Coverage(
        new TreeMap<>(
            rangesByStream.subMap(
                new StreamId(group, "", Long.MIN_VALUE),
                new StreamId(group + '\0', "", Long.MIN_VALUE))));
  }

  /** Returns the part that belongs to the streams that predicate accepts. */
  public Coverage filterStreams(Predicate<StreamId> predicate) {
    NavigableMap<StreamId, List<OffsetRange>> result = new TreeMap<>(rangesByStream);
    result.keySet().removeIf(predicate.negate());
    return new Coverage(result);
  }

  public Set<StreamId> getStreams() {
    return asMap().keySet();
  }

  /** Returns the disjoint, non-adjacent ranges of stream; empty for an unknown stream. */
  public List<OffsetRange> getRanges(StreamId stream) {
    return rangesByStream.getOrDefault(stream, List.of());
  }

  /** Returns the offset after the last covered batch of stream, or 0. */
  public long getEndOffset(StreamId stream) {
    List<OffsetRange> ranges = getRanges(stream);
    return ranges.isEmpty() ? 0 : ranges.getLast().end();
  }

  public long getBatchCount() {
    return rangesByStream.values().stream()
        .flatMap(List::stream)
        .mapToLong(OffsetRange::size)
        .sum();
  }

  public boolean isEmpty() {
    return rangesByStream.isEmpty();
  }

  @JsonValue
  public Map<StreamId, List<OffsetRange>> asMap() {
    return Collections.unmodifiableSortedMap(rangesByStream);
  }

  /** Sets, in result, the ranges of each of this coverage's streams to (this operation other). */
  private Coverage combineInto(
      NavigableMap<StreamId, List<OffsetRange>> result, Coverage other, RangeOperation operation) {
    rangesByStream.forEach(
        (stream, ranges) ->
            putRanges(result, stream, operation.apply(ranges, other.getRanges(stream))));
    return new Coverage(result);
  }

  private static void putRanges(
      Map<StreamId, List<OffsetRange>> target, StreamId stream, List<OffsetRange> ranges) {
    if (ranges.isEmpty()) {
      target.remove(stream);
    } else {
      target.put(stream, ranges);
    }
  }

  private static List<OffsetRange> normalizeRanges(List<OffsetRange> ranges) {
    if (ranges.size() <= 1) {
      return ranges.isEmpty() || ranges.getFirst().size() == 0
          ? List.of()
          : List.of(ranges.getFirst());
    }
    int middle = ranges.size() / 2;
    return RangeOperation.UNION.apply(
        normalizeRanges(ranges.subList(0, middle)),
        normalizeRanges(ranges.subList(middle, ranges.size())));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Coverage coverage && rangesByStream.equals(coverage.rangesByStream);
  }

  @Override
  public int hashCode() {
    return rangesByStream.hashCode();
  }

  @Override
  public String toString() {
    return rangesByStream.toString();
  }
}
