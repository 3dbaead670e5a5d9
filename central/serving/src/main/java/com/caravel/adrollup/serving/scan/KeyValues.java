package com.caravel.adrollup.serving.scan;

import com.caravel.adrollup.engine.result.RowScope;
import com.caravel.adrollup.engine.result.Subquery;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.serving.dictionary.Translation;
import com.caravel.adrollup.serving.dictionary.UnionCache;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Hashes the values of a key from the dictionaries of tables. */
final class KeyValues {
  private KeyValues() {}

  /** See {@link TableScanner#hashValues}. Only conditions on the key's own axis narrow the list. */
  static Optional<long[]> hashValues(
      ReportQuery query, int keyIndex, List<TableRead> reads, int maxCount, UnionCache unions) {
    GroupKey key = query.groupBy().get(keyIndex);
    List<Source> sources =
        Source.listSources(
            new ScanInput(query, new Subquery(query).selectReport(0), reads, List.of(), false));
    QueryAxes axes = new QueryAxes(query, sources, unions);
    QueryAxes.Column column = axes.findColumn(key);
    KeyFilter.CodeSet allowedCodes =
        new FilterCompiler(query, axes, Source.estimateRowCount(sources))
            .compileFilter(RowScope.ALL)
            .findSet(column.axis());
    boolean[] isStored = new boolean[axes.getDictionary(column.axis()).getCodeCount()];
    for (Source source : sources) {
      Translation translation = source.translations[column.axis()];
      for (int code = 0; code < translation.size(); code++) {
        isStored[translation.translateCode(code)] = true;
      }
    }
    int[] ranksByCode = column.values().getRanksByCode();
    BitSet ranks = new BitSet();
    for (int code = 0; code < isStored.length; code++) {
      if (isStored[code] && (allowedCodes == null || allowedCodes.containsCode(code))) {
        ranks.set(ranksByCode[code]);
      }
    }
    return ranks.cardinality() > maxCount
        ? Optional.empty()
        : Optional.of(ranks.stream().mapToLong(column.values()::hashToLong).toArray());
  }
}
