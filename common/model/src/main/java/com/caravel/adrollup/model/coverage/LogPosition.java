package com.caravel.adrollup.model.coverage;

import com.caravel.adrollup.model.topology.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A set of log batches for each hash range. Shards can differ in the batches of a site that is cut
 * off, and in an unacknowledged batch whose only site disk is lost.
 *
 * @param common the batches of every shard
 * @param additions the further batches of single shards
 */
public record LogPosition(Coverage common, List<Addition> additions) {
  public static final LogPosition EMPTY = of(Coverage.EMPTY);

  /** Names a shard by its range, which also identifies the children of a later split. */
  public record Addition(HashRange range, Coverage coverage) {
    public Addition {
      Objects.requireNonNull(range, "range");
      Objects.requireNonNull(coverage, "coverage");
    }
  }

  public LogPosition {
    Objects.requireNonNull(common, "common");
    additions = List.copyOf(additions);
  }

  public static LogPosition of(Coverage common) {
    return new LogPosition(common, List.of());
  }

  /** Returns one shard's input to {@link #mergePositions}. */
  public static LogPosition ofShard(HashRange range, Coverage coverage) {
    return new LogPosition(coverage, List.of(new Addition(range, Coverage.EMPTY)));
  }

  /** Returns the position of all shards of parts, in which each shard has an addition. */
  public static LogPosition mergePositions(List<LogPosition> parts) {
    Coverage common =
        parts.stream().map(LogPosition::common).reduce(Coverage::intersection).orElseThrow();
    List<Addition> additions = new ArrayList<>();
    for (LogPosition part : parts) {
      Coverage partAddition = part.common.difference(common);
      for (Addition addition : part.additions) {
        additions.add(new Addition(addition.range, addition.coverage.union(partAddition)));
      }
    }
    return new LogPosition(common, additions);
  }

  /** Returns the position that requires this one and other. It has no empty additions. */
  public LogPosition union(LogPosition other) {
    Coverage allCommon = common.union(other.common);
    return new LogPosition(
        allCommon,
        Stream.concat(additions.stream(), other.additions.stream())
            .map(addition -> new Addition(addition.range, addition.coverage.difference(allCommon)))
            .filter(addition -> !addition.coverage.isEmpty())
            .distinct()
            .toList());
  }

  /** Returns the batches that a shard of range needs, which may have been split since. */
  public Coverage getRequiredCoverage(HashRange range) {
    return additions.stream()
        .filter(
            addition ->
                addition.range.start() < range.end() && range.start() < addition.range.end())
        .map(Addition::coverage)
        .reduce(common, Coverage::union);
  }
}
