package com.caravel.adrollup.store.seal;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.IntArray;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowRun;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.row.SortedRows;

/** The rows of a segment, with the codes of another dictionary. Not thread-safe. */
final class RecodedRows implements SortedRows {
  private final SortedRows source;
  private final Dictionary dictionary;
  private final IntArray[] translations;

  /** Takes, for each part of the dictionary, the new tuple code of each old one. */
  RecodedRows(SortedRows source, Dictionary dictionary, IntArray[] translations) {
    this.source = source;
    this.dictionary = dictionary;
    this.translations = translations;
  }

  /** Returns run, which has rows of the source, as a run of this. */
  RowRun recodeRun(RowRun run) {
    int advertiserCode = dictionary.findValueCode(Dimension.ADVERTISER, run.getAdvertiser());
    return new RowRun(
        this,
        Sections.withAdvertiserCode(run.sectionId(), advertiserCode),
        run.startRow(),
        run.endRow());
  }

  @Override
  public Dictionary getDictionary() {
    return dictionary;
  }

  @Override
  public int getIdWordCount() {
    return source.getIdWordCount();
  }

  @Override
  public DeclaredColumns getDeclaredColumns() {
    return source.getDeclaredColumns();
  }

  @Override
  public boolean hasBodyOrder() {
    return source.hasBodyOrder();
  }

  @Override
  public long readTimeMs(int row) {
    return source.readTimeMs(row);
  }

  @Override
  public void readEventTimes(int startRow, int count, long[] target) {
    source.readEventTimes(startRow, count, target);
  }

  @Override
  public int findRow(int startRow, int endRow, long timeMs) {
    return source.findRow(startRow, endRow, timeMs);
  }

  @Override
  public void readRows(int startRow, int count, RowBuffer target) {
    source.readRows(startRow, count, target);
    for (int row = 0; row < count; row++) {
      target.setTupleCodes(
          row,
          translateCode(target, row, 0),
          translateCode(target, row, 1),
          translateCode(target, row, 2),
          translateCode(target, row, 3));
      if (target.getReasonCode(row) != 0) {
        target.setReasonCode(
            row, translations[Dictionary.REASON_PART].get(target.getReasonCode(row) - 1) + 1);
      }
    }
    for (DimensionGroup group : getDeclaredColumns().listGroups()) {
      IntArray translation = translations[Dictionary.getPartIndex(group)];
      for (int row = 0; row < count; row++) {
        int code = target.getTupleCode(row, group.getIndex());
        target.setTupleCode(row, group.getIndex(), code == 0 ? 0 : translation.get(code));
      }
    }
  }

  private int translateCode(RowBuffer rows, int row, int groupIndex) {
    return translations[groupIndex].get(rows.getTupleCode(row, groupIndex));
  }
}
