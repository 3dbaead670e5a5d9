package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A predicate over one dimension's codes, or over time codes, that is evaluated at most about once
 * per code. Thread-safe: racing threads write the same value.
 */
final class CodePredicate implements RowPredicate {
  private static final byte UNKNOWN = 2;
  private static final int MIN_ROWS_PER_TUPLE = 16;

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
   * Matches {@code codes}, or all others if {@code negated}. Ignores codes outside [0, codeCount).
   */
  static CodePredicate ofCodes(
      Function<RowBatch, int[]> codeReader, int codeCount, IntStream codes, boolean negated) {
    byte[] results = new byte[codeCount];
    if (negated) {
      Arrays.fill(results, (byte) 1);
    }
    codes
        .filter(code -> code >= 0 && code < codeCount)
        .forEach(code -> results[code] = (byte) (negated ? 0 : 1));
    return new CodePredicate(codeReader, results, null);
  }

  static CodePredicate ofEvaluator(
      Function<RowBatch, int[]> codeReader, int codeCount, IntPredicate evaluator) {
    if (codeCount <= MAX_EAGER_CODE_COUNT) {
      return ofCodes(codeReader, codeCount, IntStream.range(0, codeCount).filter(evaluator), false);
    }
    byte[] results = new byte[codeCount];
    Arrays.fill(results, UNKNOWN);
    return new CodePredicate(codeReader, results, evaluator);
  }

  /**
   * Returns this predicate over the value codes of {@code dimension} as one over tuple codes, which
   * saves a lookup per row, if {@code scans} have enough rows to pay for the larger table.
   */
  CodePredicate indexByTuple(Dimension dimension, ScanSet scans) {
    StoreDictionary dictionary = scans.getDictionary();
    int tupleCount = dictionary.getTupleCount(dimension.getGroup());
    if (scans.getRowCount() / MIN_ROWS_PER_TUPLE < tupleCount) {
      return this;
    }
    return ofEvaluator(
        batch -> batch.readTupleCodes(dimension.getGroup()),
        tupleCount,
        tuple -> resolveCode(dictionary.getValueCode(dimension, tuple)) == 1);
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
