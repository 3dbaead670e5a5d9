package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import java.util.Arrays;

/** Computes the {@link GroupHash} of a report's groups from their codes. Immutable. */
final class GroupHasher {
  /** A table of a component's terms pays if the scan has this many rows for each code. */
  private static final int MIN_ROWS_PER_CODE = 8;

  private final GroupKeys keys;

  /** By component and code, {@link GroupKeys#sumHashTerms}; empty where that does not pay. */
  private final int[][] terms;

  GroupHasher(GroupKeys keys, long rowCount) {
    this.keys = keys;
    terms = new int[keys.getComponentCount()][];
    for (int index = 0; index < terms.length; index++) {
      int component = index;
      int codeCount = keys.projections[component].getClassesByCode().length;
      terms[component] = new int[rowCount / MIN_ROWS_PER_CODE >= codeCount ? codeCount : 0];
      Arrays.setAll(terms[component], code -> keys.sumHashTerms(component, code));
    }
  }

  int getTerm(int component, int code) {
    return terms[component].length > 0
        ? terms[component][code]
        : keys.sumHashTerms(component, code);
  }

  /** Adds the terms of each selected key to its element of {@code hashes}, and perhaps others. */
  void addTerms(int component, KeySelection selection, int keyCount, int[] hashes) {
    int[] codes = selection.getCodes(keys.axes[component]);
    int[] termsByCode = terms[component];
    if (termsByCode.length > 0 && selection.hasMostKeys()) {
      for (int key = 0; key < keyCount; key++) {
        hashes[key] += termsByCode[codes[key]];
      }
      return;
    }
    int[] indexes = selection.indexes;
    for (int position = 0, count = selection.count; position < count; position++) {
      hashes[indexes[position]] += getTerm(component, codes[indexes[position]]);
    }
  }

  int hashGroup(int[] classes) {
    int sum = 0;
    for (int component = 0; component < classes.length; component++) {
      sum += getTerm(component, keys.projections[component].getCode(classes[component]));
    }
    return GroupHash.finishHash(sum);
  }
}
