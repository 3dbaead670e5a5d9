package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.event.DimensionGroup;
import java.util.Arrays;
import java.util.stream.IntStream;

/** One dimension group of a {@link UnionDictionary}. Thread-safe. */
final class UnionGroup {
  /** Mapping this many tuples takes a few milliseconds, for which a query may wait. */
  private static final int TUPLES_PER_STEP = 1 << 12;

  /** The more values are searched together, the fewer blocks each of them reads. */
  private static final int TUPLES_PER_LONG_STEP = 1 << 15;

  final ExtendedCodes tuples;
  private final MappedGroup fileGroup;
  private final Dictionary live;
  private final DimensionGroup group;
  private final ExtendedCodes[] values;

  UnionGroup(Dictionary file, Dictionary live, DimensionGroup group) {
    fileGroup = file.getMapped().parts().get(group.getIndex());
    this.live = live;
    this.group = group;
    tuples = new ExtendedCodes(fileGroup.getTupleCount());
    values = new ExtendedCodes[group.getDimensionCount()];
    Arrays.setAll(values, index -> new ExtendedCodes(fileGroup.getColumn(index).getValueCount()));
  }

  /** Maps all live tuples if that takes at most one step, and returns whether it did. */
  boolean extendQuickly() {
    int tupleCount = live.getTupleCount(group);
    if (tupleCount - tuples.getLiveCodeCount() > TUPLES_PER_STEP) {
      return false;
    }
    if (tupleCount > tuples.getLiveCodeCount()) {
      extendTo(tupleCount);
    }
    return true;
  }

  /** Maps the tuples that the live dictionary has now. Blocks. */
  void extendFully(Runnable cancellationCheck) {
    int tupleCount = live.getTupleCount(group);
    while (tuples.getLiveCodeCount() < tupleCount) {
      cancellationCheck.run();
      extendTo(Math.min(tupleCount, tuples.getLiveCodeCount() + TUPLES_PER_LONG_STEP));
    }
  }

  int getValueCount(int columnIndex) {
    return values[columnIndex].getCodeCount();
  }

  byte[] getValue(int columnIndex, int valueCode) {
    ExtendedCodes codes = values[columnIndex];
    return codes.isInBase(valueCode)
        ? fileGroup.getColumn(columnIndex).getValue(valueCode)
        : getLiveColumn(columnIndex).getValue(codes.getLiveCode(valueCode));
  }

  int findValueCode(int columnIndex, byte[] value) {
    int code = values[columnIndex].findCode(getLiveColumn(columnIndex).findValueCode(value));
    return code >= 0 ? code : fileGroup.getColumn(columnIndex).findValueCode(value);
  }

  int getValueCode(int columnIndex, int tupleCode) {
    return tuples.isInBase(tupleCode)
        ? fileGroup.getColumn(columnIndex).getValueCode(tupleCode)
        : values[columnIndex].mapCode(
            getLiveColumn(columnIndex).getValueCode(tuples.getLiveCode(tupleCode)));
  }

  void projectCodes(int columnIndex, int[] tupleCodes, int count, int[] valueCodes) {
    int maxCode = -1;
    for (int row = 0; row < count; row++) {
      maxCode = Math.max(maxCode, tupleCodes[row]);
    }
    if (tuples.isInBase(maxCode)) {
      fileGroup.getColumn(columnIndex).projectCodes(tupleCodes, count, valueCodes);
    } else {
      for (int row = 0; row < count; row++) {
        valueCodes[row] = getValueCode(columnIndex, tupleCodes[row]);
      }
    }
  }

  IntStream findTuples(int columnIndex, int valueCode) {
    Column liveColumn = getLiveColumn(columnIndex);
    int liveCode = liveColumn.findValueCode(getValue(columnIndex, valueCode));
    return IntStream.concat(
        fileGroup.getColumn(columnIndex).findTuples(valueCode),
        (liveCode < 0 ? IntStream.empty() : liveColumn.findTuples(liveCode))
            .map(tuples::findCode)
            .filter(tuple -> !tuples.isInBase(tuple)));
  }

  private Column getLiveColumn(int columnIndex) {
    return live.getGroup(group).getColumn(columnIndex);
  }

  /** Maps the values of one column that the live tuples before liveTupleCount have. */
  private void extendValues(int columnIndex, int liveTupleCount) {
    Column column = getLiveColumn(columnIndex);
    int startCode = values[columnIndex].getLiveCodeCount();
    // Live values are numbered in the order of their first tuples.
    int endCode =
        IntStream.range(tuples.getLiveCodeCount(), liveTupleCount)
            .map(tuple -> column.getValueCode(tuple) + 1)
            .reduce(startCode, Math::max);
    byte[][] texts = new byte[endCode - startCode][];
    Arrays.setAll(texts, index -> column.getValue(startCode + index));
    for (int fileCode : fileGroup.getColumn(columnIndex).findValueCodes(texts)) {
      values[columnIndex].appendCode(fileCode);
    }
  }

  private synchronized void extendTo(int liveTupleCount) {
    for (int index = 0; index < values.length; index++) {
      extendValues(index, liveTupleCount);
    }
    int[] valueCodes = new int[values.length];
    for (int tuple = tuples.getLiveCodeCount(); tuple < liveTupleCount; tuple++) {
      boolean mayBeInFile = true;
      for (int index = 0; index < values.length; index++) {
        valueCodes[index] = values[index].mapCode(getLiveColumn(index).getValueCode(tuple));
        mayBeInFile &= values[index].isInBase(valueCodes[index]);
      }
      tuples.appendCode(mayBeInFile ? fileGroup.findOrderedTuple(valueCodes) : -1);
    }
  }
}
