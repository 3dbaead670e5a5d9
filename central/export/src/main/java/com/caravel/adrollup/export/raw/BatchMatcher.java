package com.caravel.adrollup.export.raw;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.batch.TupleTable;
import com.caravel.adrollup.model.event.EventIdentity;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.ReportQuery;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.OffsetDateTime;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the rows of a batch that a query and a selector match. Immutable. */
final class BatchMatcher {
  private final ReportQuery query;
  private final EventSelector selector;
  private final Predicate<ByteBuffer> idMatcher;
  private final @Nullable Set<EventIdentity> identities;

  BatchMatcher(ReportQuery query, EventSelector selector) {
    this.query = query;
    this.selector = selector;
    idMatcher = selector.createIdMatcher();
    identities = selector.identities() == null ? null : new HashSet<>(selector.identities());
  }

  /** Returns the indexes of the matching rows, ascending. */
  int[] findRows(EventBatch batch) {
    return evaluateFilter(query.filter(), batch).stream()
        .filter(row -> matchesRow(batch, row))
        .toArray();
  }

  /** Evaluates a filter whose dimensions are all in the tuple bytes[start, end). */
  static boolean matchesTuple(Filter filter, byte[] bytes, int start, int end) {
    return switch (filter) {
      case Filter.All all ->
          all.operands().stream().allMatch(operand -> matchesTuple(operand, bytes, start, end));
      case Filter.Any any ->
          any.operands().stream().anyMatch(operand -> matchesTuple(operand, bytes, start, end));
      case Filter.Not not -> !matchesTuple(not.operand(), bytes, start, end);
      case Filter.TypeIn _ ->
          throw new IllegalArgumentException("A tuple has no event type: filter=" + filter);
      case Filter.IdLeaf ids ->
          ids.matchesId(
              ids.dimension().isDeclared()
                  ? Tuples.readDeclaredLong(bytes, start, end)
                  : Tuples.readLong(bytes, start, ids.dimension().getIndexInGroup()));
      case Filter.TextLeaf texts ->
          texts.matchesText(
              texts.dimension().isDeclared()
                  ? new String(bytes, start, end - start, StandardCharsets.UTF_8)
                  : Tuples.readString(bytes, start, texts.dimension().getIndexInGroup()));
    };
  }

  private boolean matchesRow(EventBatch batch, int row) {
    int[] idOffsets = batch.getIdOffsets();
    return idMatcher.test(
            ByteBuffer.wrap(
                batch.getIdBytes(), idOffsets[row], idOffsets[row + 1] - idOffsets[row]))
        && (query.advertiser() == null || batch.getAdvertisers()[row] == query.advertiser())
        && (selector.includeVoid() || !batch.getVoidFlags()[row])
        && (selector.type() == null || batch.getTypeCodes()[row] == selector.type().getCode())
        && matchesTime(batch.getEventTimesMs()[row])
        && !query.excludesEvent(batch.getAdvertisers()[row], batch.getEventTimesMs()[row])
        && (identities == null || identities.contains(batch.getEvent(row).getIdentity()));
  }

  private boolean matchesTime(long timeMs) {
    if (timeMs < query.fromMs() || timeMs >= query.toMs()) {
      return false;
    }
    if (selector.hourOfDay() == null && selector.dayOfWeek() == null) {
      return true;
    }
    OffsetDateTime time = query.timeZone().toOffsetTime(timeMs);
    return (selector.hourOfDay() == null || time.getHour() == selector.hourOfDay())
        && (selector.dayOfWeek() == null || time.getDayOfWeek().getValue() == selector.dayOfWeek());
  }

  private static BitSet evaluateFilter(Filter filter, EventBatch batch) {
    int rowCount = batch.getRowCount();
    BitSet rows = new BitSet(rowCount);
    switch (filter) {
      case Filter.All all -> {
        rows.set(0, rowCount);
        all.operands().forEach(operand -> rows.and(evaluateFilter(operand, batch)));
      }
      case Filter.Any any ->
          any.operands().forEach(operand -> rows.or(evaluateFilter(operand, batch)));
      case Filter.Not not -> {
        rows.set(0, rowCount);
        rows.andNot(evaluateFilter(not.operand(), batch));
      }
      case Filter.TypeIn(List<EventType> types) -> {
        for (int row = 0; row < rowCount; row++) {
          rows.set(row, types.contains(EventType.fromCode(batch.getTypeCodes()[row])));
        }
      }
      case Filter.Leaf leaf -> {
        boolean[] matchesByTuple = evaluateLeaf(leaf, batch.getTuples(leaf.dimension().getGroup()));
        int[] codes = batch.getCodes(leaf.dimension().getGroup());
        for (int row = 0; row < rowCount; row++) {
          rows.set(row, matchesByTuple[codes[row]]);
        }
      }
    }
    return rows;
  }

  private static boolean[] evaluateLeaf(Filter.Leaf leaf, TupleTable tuples) {
    boolean[] matchesByTuple = new boolean[tuples.getTupleCount()];
    for (int code = 0; code < matchesByTuple.length; code++) {
      matchesByTuple[code] =
          matchesTuple(leaf, tuples.getBytes(), tuples.getStart(code), tuples.getEnd(code));
    }
    return matchesByTuple;
  }
}
