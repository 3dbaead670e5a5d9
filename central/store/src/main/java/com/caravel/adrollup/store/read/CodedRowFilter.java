package com.caravel.adrollup.store.read;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.store.RowFilter;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.row.RowBuffer;
import com.caravel.adrollup.store.row.RowCodec;
import java.util.Arrays;
import java.util.List;

/** Applies a {@link RowFilter} to the rows of one dictionary, testing each tuple once. */
final class CodedRowFilter {
  private static final byte UNKNOWN = 0;
  private static final byte ACCEPTED = 1;
  private static final byte REJECTED = 2;

  private final RowFilter filter;
  private final Dictionary dictionary;
  private final byte[][] resultsByGroup = new byte[DimensionGroup.MAX_COUNT][0];
  private final List<DimensionGroup> groups;

  CodedRowFilter(RowFilter filter, Dictionary dictionary) {
    this.filter = filter;
    this.dictionary = dictionary;
    groups = filter.getGroups();
  }

  Dictionary getDictionary() {
    return dictionary;
  }

  boolean acceptsRow(RowBuffer rows, int row, long advertiser) {
    for (DimensionGroup group : groups) {
      if (!acceptsTuple(group.getIndex(), rows.getTupleCode(row, group.getIndex()))) {
        return false;
      }
    }
    return filter.acceptsId(advertiser, rows.getTypeCode(row), RowCodec.decodeId(rows, row));
  }

  private boolean acceptsTuple(int groupIndex, int code) {
    if (code >= resultsByGroup[groupIndex].length) {
      resultsByGroup[groupIndex] = Arrays.copyOf(resultsByGroup[groupIndex], 2 * code + 1);
    }
    byte[] results = resultsByGroup[groupIndex];
    if (results[code] == UNKNOWN) {
      DimensionGroup group = DimensionGroup.ofIndex(groupIndex);
      results[code] =
          filter.acceptsTuple(group, dictionary.getGroup(group).getTuple(code))
              ? ACCEPTED
              : REJECTED;
    }
    return results[code] == ACCEPTED;
  }
}
