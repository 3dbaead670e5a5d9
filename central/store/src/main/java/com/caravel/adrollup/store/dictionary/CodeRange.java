package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.file.ParallelTasks;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** The codes [start, end), which are the work of one task. */
record CodeRange(int start, int end) {
  private static final int MAX_COUNT = 1 << 16;

  /** Divides the codes [0, count). */
  static List<CodeRange> listRanges(int count) {
    return IntStream.range(0, Math.ceilDiv(count, MAX_COUNT))
        .mapToObj(
            index -> new CodeRange(index * MAX_COUNT, Math.min(count, (index + 1) * MAX_COUNT)))
        .toList();
  }

  /** Applies action to the ranges of the codes [0, count), in parallel. */
  static void processAll(ParallelTasks tasks, int count, ParallelTasks.Action<CodeRange> action)
      throws IOException {
    tasks.processAll(listRanges(count), action);
  }

  int getCount() {
    return end - start;
  }
}
