package com.caravel.adrollup.store.row;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.batch.DeclaredColumns;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Tuples;
import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowDifferenceTest {
  private static final int BODY_COUNT = 300_000;
  private static final int ID_WORD_COUNT = 2;

  /** The bodies of one identity, whose costs are their row numbers. */
  private record Bodies(Dictionary dictionary) implements SortedRows {
    @Override
    public Dictionary getDictionary() {
      return dictionary;
    }

    @Override
    public DeclaredColumns getDeclaredColumns() {
      return DeclaredColumns.NONE;
    }

    @Override
    public int getIdWordCount() {
      return ID_WORD_COUNT;
    }

    @Override
    public long readTimeMs(int row) {
      return 0;
    }

    @Override
    public int findRow(int startRow, int endRow, long timeMs) {
      return timeMs <= 0 ? startRow : endRow;
    }

    @Override
    public void readRows(int startRow, int count, RowBuffer target) {
      target.setRowCount(count);
      for (int row = 0; row < count; row++) {
        target.setWord(row, RowBuffer.COST_WORD, startRow + (long) row);
      }
    }
  }

  /** Rows whose times are their row numbers. */
  private record TimedRows(Dictionary dictionary, AtomicLong readCount) implements SortedRows {
    @Override
    public Dictionary getDictionary() {
      return dictionary;
    }

    @Override
    public DeclaredColumns getDeclaredColumns() {
      return DeclaredColumns.NONE;
    }

    @Override
    public int getIdWordCount() {
      return ID_WORD_COUNT;
    }

    @Override
    public long readTimeMs(int row) {
      return row;
    }

    @Override
    public int findRow(int startRow, int endRow, long timeMs) {
      return Math.clamp(timeMs, startRow, endRow);
    }

    @Override
    public void readRows(int startRow, int count, RowBuffer target) {
      readCount.addAndGet(count);
      target.setRowCount(count);
      for (int row = 0; row < count; row++) {
        target.setWord(row, RowBuffer.TIME_WORD, startRow + (long) row);
      }
    }
  }

  /** Comparing each row with each subtracted row would take minutes. */
  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void subtractsManyBodiesOfOneIdentity() {
    Bodies bodies = new Bodies(new Dictionary());
    RowDifference difference =
        new RowDifference(
            List.of(new RowRun(bodies, 0, 0, BODY_COUNT)),
            List.of(new RowRun(bodies, 1, 1, BODY_COUNT)),
            RowDifference.Part.ALL,
            1,
            bodies.dictionary(),
            new BlockPool(ID_WORD_COUNT),
            /* ordersBodies= */ false);
    RowBuffer rows = new RowBuffer(ID_WORD_COUNT, 2);
    long[] costs = {-1};

    assertThat(difference.readRows(rows, 2)).isTrue();

    assertThat(rows.getRowCount()).isOne();
    rows.readColumn(RowBuffer.COST_WORD, 0, 1, costs, 0);
    assertThat(costs).containsExactly(0);
  }

  /** One retimed copy must not make a flush read its advertiser's rows again. */
  @ParameterizedTest
  @CsvSource({"PAIRED, false", "PAIRED, true", "UNPAIRED, true"})
  void seeksOverRowsThatCannotMatch(RowDifference.Part part, boolean subtractsLongRun) {
    TimedRows source = new TimedRows(new Dictionary(), new AtomicLong());
    List<RowRun> longRun = List.of(new RowRun(source, 0, 0, BODY_COUNT));
    List<RowRun> shortRuns =
        List.of(new RowRun(source, 0, 70_000, 70_001), new RowRun(source, 0, 200_000, 200_001));
    RowDifference difference =
        new RowDifference(
            subtractsLongRun ? shortRuns : longRun,
            subtractsLongRun ? longRun : shortRuns,
            part,
            1,
            source.dictionary(),
            new BlockPool(ID_WORD_COUNT),
            /* ordersBodies= */ false);

    assertThat(difference.readRows(new RowBuffer(ID_WORD_COUNT, 2), 2)).isFalse();
    assertThat(source.readCount()).hasValueLessThan(1_000);
  }

  @Test
  void recodesPendingRowsWhenTheDictionaryChanges() {
    Bodies bodies = new Bodies(new Dictionary());
    Dictionary target = new Dictionary();
    internTuples(bodies.dictionary(), "expected");
    internTuples(target, "other");
    RowDifference difference =
        new RowDifference(
            List.of(new RowRun(bodies, 0, 0, 3)),
            List.of(new RowRun(bodies, 1, 0, 1)),
            RowDifference.Part.ALL,
            1,
            bodies.dictionary(),
            new BlockPool(ID_WORD_COUNT),
            /* ordersBodies= */ false);
    RowBuffer rows = new RowBuffer(ID_WORD_COUNT, 1);
    assertThat(difference.readRows(rows, 1)).isTrue();

    difference.setDictionary(target);

    assertThat(difference.readRows(rows, 1)).isTrue();
    DimensionGroup group = DimensionGroup.INVENTORY;
    assertThat(target.getGroup(group).getTuple(rows.getTupleCode(0, group.getIndex())))
        .isEqualTo(bodies.dictionary().getGroup(group).getTuple(0));
  }

  private static void internTuples(Dictionary dictionary, String publisher) {
    Event event = Event.builder("e", 0, EventType.CLICK, 1).setPublisher(publisher).build();
    for (DimensionGroup group : DimensionGroup.ALL) {
      dictionary.getGroup(group).internTuple(Tuples.encode(event, group));
    }
  }
}
