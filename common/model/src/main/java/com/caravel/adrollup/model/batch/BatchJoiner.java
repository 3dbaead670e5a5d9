package com.caravel.adrollup.model.batch;

import com.caravel.adrollup.model.ObjectPool;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import java.util.ArrayList;
import java.util.List;

/** Concatenates batches by column. Each source tuple is looked up once. Thread-safe. */
final class BatchJoiner {
  private static final ObjectPool<TupleDictionary> DICTIONARY_POOL =
      new ObjectPool<>(TupleDictionary::new);

  private BatchJoiner() {}

  /** Returns the rows of batches, in order. */
  static EventBatch joinBatches(List<EventBatch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    int rowCount = 0;
    int idByteCount = 0;
    DeclaredColumns declared = DeclaredColumns.NONE;
    for (EventBatch batch : batches) {
      rowCount += batch.getRowCount();
      idByteCount += batch.getIdOffsets()[batch.getRowCount()];
      declared = declared.union(batch.getDeclaredColumns());
    }
    BatchColumns columns = new BatchColumns(rowCount);
    columns.idBytes = new byte[idByteCount];
    int startRow = 0;
    for (EventBatch batch : batches) {
      copyRows(batch, columns, startRow);
      startRow += batch.getRowCount();
    }
    List<TupleTable> tables = new ArrayList<>();
    for (DimensionGroup group : DimensionGroup.listWithDeclared(declared.groupCount())) {
      tables.add(joinTuples(batches, group, columns.requireCodes(group)));
    }
    return new EventBatch(rowCount, columns, tables);
  }

  private static void copyRows(EventBatch source, BatchColumns target, int startRow) {
    int rowCount = source.getRowCount();
    System.arraycopy(source.getEventTimesMs(), 0, target.eventTimesMs, startRow, rowCount);
    System.arraycopy(source.getTypeCodes(), 0, target.typeCodes, startRow, rowCount);
    System.arraycopy(source.getCostMicros(), 0, target.costMicros, startRow, rowCount);
    System.arraycopy(source.getRevenueMicros(), 0, target.revenueMicros, startRow, rowCount);
    System.arraycopy(source.getRevisions(), 0, target.revisions, startRow, rowCount);
    System.arraycopy(source.getVoidFlags(), 0, target.voidFlags, startRow, rowCount);
    System.arraycopy(source.getSavedTimesMs(), 0, target.savedTimesMs, startRow, rowCount);
    for (Measure amount : source.getDeclaredColumns().listAmounts()) {
      System.arraycopy(
          source.getAmounts(amount), 0, target.requireAmounts(amount), startRow, rowCount);
    }
    int[] idOffsets = source.getIdOffsets();
    int idStart = target.idOffsets[startRow];
    System.arraycopy(source.getIdBytes(), 0, target.idBytes, idStart, idOffsets[rowCount]);
    for (int row = 1; row <= rowCount; row++) {
      target.idOffsets[startRow + row] = idStart + idOffsets[row];
    }
    for (int row = 0; source.hasReasons() && row < rowCount; row++) {
      target.setReason(startRow + row, source.getReason(row));
    }
  }

  /** A declared dimension's default keeps code 0, because it has that code in the first batch. */
  private static TupleTable joinTuples(
      List<EventBatch> batches, DimensionGroup group, int[] targetCodes) {
    TupleDictionary dictionary = DICTIONARY_POOL.acquire();
    int startRow = 0;
    for (EventBatch batch : batches) {
      TupleTable tuples = batch.getTuples(group);
      int[] joinedCodes = new int[tuples.getTupleCount()];
      for (int code = 0; code < joinedCodes.length; code++) {
        joinedCodes[code] =
            dictionary.internTuple(tuples.getBytes(), tuples.getStart(code), tuples.getEnd(code));
      }
      int[] codes = batch.getCodes(group);
      for (int row = 0; row < batch.getRowCount(); row++) {
        targetCodes[startRow + row] = joinedCodes[codes[row]];
      }
      startRow += batch.getRowCount();
    }
    TupleTable table = dictionary.copyTable();
    dictionary.clear();
    DICTIONARY_POOL.release(dictionary);
    return table;
  }
}
