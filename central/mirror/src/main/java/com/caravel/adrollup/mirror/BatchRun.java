package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.OffsetRange;
import com.caravel.adrollup.model.coverage.StreamId;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Consecutive batches of one stream. */
public record BatchRun(StreamId stream, OffsetRange range) {
  public BatchRun(StreamId stream, long startOffset, long endOffset) {
    this(stream, new OffsetRange(startOffset, endOffset));
  }

  public Coverage toCoverage() {
    return Coverage.of(stream, range);
  }

  /** Returns the union of runs. */
  public static Coverage unionAll(Stream<BatchRun> runs) {
    return Coverage.of(
        runs.collect(
            Collectors.groupingBy(
                BatchRun::stream,
                TreeMap::new,
                Collectors.mapping(BatchRun::range, Collectors.toList()))));
  }
}
