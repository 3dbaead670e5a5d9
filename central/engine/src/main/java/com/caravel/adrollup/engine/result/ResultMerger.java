package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.model.query.Metric;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Adds up results of one query by key value. The inputs' rows are numbered consecutively. */
public final class ResultMerger {
  private final List<PartialResult> inputs;
  private final int inputRowCount;
  private final List<KeyColumn> concatenatedKeys = new ArrayList<>();

  /** The merged row of each input row. */
  private final int[] mergedRows;

  private int mergedRowCount;

  /** Matches the groups of {@code inputs}, of which there must be at least one. */
  public ResultMerger(List<PartialResult> inputs) {
    this.inputs = inputs;
    inputRowCount = Math.toIntExact(inputs.stream().mapToLong(PartialResult::getRowCount).sum());
    mergedRows = new int[inputRowCount];
    for (int keyIndex = 0; keyIndex < inputs.getFirst().keys.size(); keyIndex++) {
      concatenatedKeys.add(
          inputs.getFirst().keys.get(keyIndex) instanceof TextColumn
              ? concatenateTexts(keyIndex)
              : concatenateLongs(keyIndex));
    }
    assignMergedRows();
  }

  /** Returns the sum of {@code inputs}, in no particular order. */
  public static PartialResult mergeResults(List<PartialResult> inputs) {
    return new ResultMerger(inputs).buildResult();
  }

  /** Returns a test of whether a row of {@code groups} has the keys of a row of {@code members}. */
  public static IntPredicate matchGroups(PartialResult groups, PartialResult members) {
    // Merged rows are numbered in order of first occurrence.
    ResultMerger merger = new ResultMerger(List.of(members, groups));
    return row -> merger.getMergedRow(members.getRowCount() + row) < members.getRowCount();
  }

  /** Returns the row of {@link #buildResult} to which {@code inputRow} contributes. */
  public int getMergedRow(int inputRow) {
    return mergedRows[inputRow];
  }

  /** Returns the merged groups, without the inputs' statistics and omitted group counts. */
  public PartialResult buildResult() {
    int[] representativeRows = new int[mergedRowCount];
    for (int row = 0; row < inputRowCount; row++) {
      representativeRows[mergedRows[row]] = row;
    }

    return new PartialResult(
        mergedRowCount,
        concatenatedKeys.stream().map(key -> key.selectRows(representativeRows)).toList(),
        addSums(inputs, mergedRows, mergedRowCount));
  }

  /**
   * Packs each row's codes into a long, and renumbers the longs whenever another code would not
   * fit.
   */
  private void assignMergedRows() {
    long[] packedKeys = new long[inputRowCount];
    long keySpace = 1;
    for (KeyColumn key : concatenatedKeys) {
      int[] codes = key instanceof TextColumn text ? text.codes : new int[inputRowCount];
      int codeCount =
          switch (key) {
            case TextColumn text -> text.values.length;
            case LongColumn longs -> LongIndex.numberKeys(longs.values, codes).size();
          };
      if (keySpace > Long.MAX_VALUE / Math.max(1, codeCount)) {
        keySpace = LongIndex.numberKeys(packedKeys, mergedRows).size();
        Arrays.setAll(packedKeys, row -> mergedRows[row]);
      }
      keySpace *= codeCount;
      for (int row = 0; row < inputRowCount; row++) {
        packedKeys[row] = packedKeys[row] * codeCount + codes[row];
      }
    }
    mergedRowCount = LongIndex.numberKeys(packedKeys, mergedRows).size();
  }

  /** Adds each row of {@code inputs} to the row that {@code mergedRows} has for it. */
  private static Map<Metric, SumColumn> addSums(
      List<PartialResult> inputs, int[] mergedRows, int mergedRowCount) {
    Map<Metric, SumColumn> sums = new TreeMap<>();
    for (Metric metric : inputs.getFirst().sums.keySet()) {
      SumColumn total = new SumColumn(new long[mergedRowCount]);
      int inputRow = 0;
      for (PartialResult input : inputs) {
        SumColumn column = input.getSums(metric);
        for (int row = 0; row < input.getRowCount(); row++) {
          total.addValue(mergedRows[inputRow++], column.getLong(row), column.getCarry(row));
        }
      }
      sums.put(metric, total);
    }
    return sums;
  }

  private LongColumn concatenateLongs(int keyIndex) {
    long[] values = new long[inputRowCount];
    int offset = 0;
    for (PartialResult input : inputs) {
      System.arraycopy(
          ((LongColumn) input.keys.get(keyIndex)).values, 0, values, offset, input.getRowCount());
      offset += input.getRowCount();
    }
    return new LongColumn(values);
  }

  private TextColumn concatenateTexts(int keyIndex) {
    LongIndex codesByHash = new LongIndex();
    List<byte[]> values = new ArrayList<>();
    int[] codes = new int[inputRowCount];
    int inputRow = 0;
    for (PartialResult input : inputs) {
      TextColumn column = (TextColumn) input.keys.get(keyIndex);
      int[] mergedCodes = new int[column.values.length];
      for (int code = 0; code < mergedCodes.length; code++) {
        mergedCodes[code] = internValue(column.values[code], codesByHash, values);
      }
      for (int code : column.codes) {
        codes[inputRow++] = mergedCodes[code];
      }
    }
    return new TextColumn(codes, values.toArray(byte[][]::new));
  }

  /** Returns the index of {@code value} in {@code values}. A collision takes the next free hash. */
  private static int internValue(byte[] value, LongIndex codesByHash, List<byte[]> values) {
    for (long hash = GroupHash.hashTextToLong(value); ; hash++) {
      int code = codesByHash.internKey(hash);
      if (code == values.size()) {
        values.add(value);
      }
      if (Arrays.equals(values.get(code), value)) {
        return code;
      }
    }
  }
}
