package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A predicate over one dimension's codes, or over time codes, that is evaluated at most about once
 * per code. Thread-safe: racing threads write the same value.
 */
final class CodePredicate implements RowPredicate {
  private static final byte UNKNOWN = 2;
  private static final int MIN_ROWS_PER_TUPLE = 16;

  /** Clearing this many entries of a table costs as much as evaluating one row without it. */
  private static final int MAX_CODES_PER_ROW = 64;

  /** Evaluating this many codes in advance is cheaper than checking each batch for unknown ones. */
  private static final int MAX_EAGER_CODE_COUNT = 256;

  private final Function<RowBatch, int[]> codeReader;
  private final byte[] results;
  private final @Nullable IntPredicate lazyEvaluator;

  private CodePredicate(
      Function<RowBatch, int[]> codeReader, byte[] results, @Nullable IntPredicate lazyEvaluator) {
    this.codeReader = codeReader;
    this.results = results;
    this.lazyEvaluator = lazyEvaluator;
  }

  /**
   * Returns a predicate that matches the rows for whose code {@code evaluator} holds. It has a
   * table of all codes only if {@code scans} have enough rows to pay for that, and memory is
   * available.
   *
   * @param isSlow whether {@code evaluator} reads the dictionary, so that a partial cache pays off
   */
  static RowPredicate ofCodes(
      Function<RowBatch, int[]> codeReader,
      int codeCount,
      IntPredicate evaluator,
      boolean isSlow,
      ScanSet scans) {
    if (codeCount / MAX_CODES_PER_ROW <= scans.getRowCount()
        && scans.getMemory().tryReserve(codeCount)) {
      return createTable(codeReader, codeCount, evaluator);
    }
    IntUnaryOperator flags = code -> evaluator.test(code) ? 1 : 0;
    IntUnaryOperator function = isSlow ? scans.cacheByCode(codeCount, flags) : flags;
    return (batch, matches) -> {
      int[] codes = codeReader.apply(batch);
      for (int row = 0; row < batch.getSelectedCount(); row++) {
        matches[row] = function.applyAsInt(codes[row]);
      }
    };
  }

  /**
   * Like {@link #ofCodes}, for the value codes of {@code dimension}. With enough rows the table is
   * indexed by tuple code, which saves a lookup per row.
   */
  static RowPredicate ofValues(
      Dimension dimension, IntPredicate evaluator, boolean isSlow, ScanSet scans) {
    StoreDictionary dictionary = scans.getDictionary();
    int tupleCount = dictionary.getTupleCount(dimension.getGroup());
    RowPredicate byValue =
        ofCodes(
            batch -> batch.readValueCodes(dimension),
            dictionary.getValueCount(dimension),
            evaluator,
            isSlow,
            scans);
    return byValue instanceof CodePredicate table
            && scans.getRowCount() / MIN_ROWS_PER_TUPLE >= tupleCount
            && scans.getMemory().tryReserve(tupleCount)
        ? createTable(
            batch -> batch.readTupleCodes(dimension.getGroup()),
            tupleCount,
            tuple -> table.resolveCode(dictionary.getValueCode(dimension, tuple)) == 1)
        : byValue;
  }

  private static CodePredicate createTable(
      Function<RowBatch, int[]> codeReader, int codeCount, IntPredicate evaluator) {
    byte[] results = new byte[codeCount];
    if (codeCount > MAX_EAGER_CODE_COUNT) {
      Arrays.fill(results, UNKNOWN);
      return new CodePredicate(codeReader, results, evaluator);
    }
    IntStream.range(0, codeCount).filter(evaluator).forEach(code -> results[code] = 1);
    return new CodePredicate(codeReader, results, null);
  }

  @Override
  public void prepareTables(long rowCount, int partIndex, int partCount) {
    if (lazyEvaluator != null && rowCount / MIN_ROWS_PER_TUPLE >= results.length) {
      int partLength = Math.ceilDiv(results.length, partCount);
      int endCode = Math.min(results.length, (partIndex + 1) * partLength);
      for (int code = partIndex * partLength; code < endCode; code++) {
        var _ = resolveCode(code);
      }
    }
  }

  @Override
  public void evaluateRows(RowBatch batch, int[] matches) {
    int[] codes = codeReader.apply(batch);
    int count = batch.getSelectedCount();
    Kernels.gatherBytes(results, codes, count, matches);
    if (lazyEvaluator != null && hasUnknown(matches, count)) {
      resolveUnknown(codes, count, matches);
    }
  }

  private static boolean hasUnknown(int[] matches, int count) {
    int bits = 0;
    for (int row = 0; row < count; row++) {
      bits |= matches[row] & UNKNOWN;
    }
    return bits != 0;
  }

  private void resolveUnknown(int[] codes, int count, int[] matches) {
    for (int row = 0; row < count; row++) {
      if (matches[row] == UNKNOWN) {
        matches[row] = resolveCode(codes[row]);
      }
    }
  }

  private byte resolveCode(int code) {
    byte result = results[code];
    if (result == UNKNOWN) {
      result = (byte) (Objects.requireNonNull(lazyEvaluator).test(code) ? 1 : 0);
      results[code] = result;
    }
    return result;
  }
}
