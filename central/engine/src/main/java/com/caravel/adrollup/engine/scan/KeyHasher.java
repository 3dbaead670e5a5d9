package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.store.StoreDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** Computes {@link GroupHash}es from codes, and hashes each value about once. Thread-safe. */
final class KeyHasher {
  /** Writes each selected row's sum of the terms of some keys. */
  @FunctionalInterface
  private interface TermReader {
    void readTerms(RowBatch batch, int[] target);
  }

  /** The term of one key's values. */
  private record Term(IntUnaryOperator hasher, int multiplier) {
    int computeTerm(int code) {
      return hasher.applyAsInt(code) * multiplier;
    }
  }

  private final List<TermReader> readers = new ArrayList<>();

  KeyHasher(List<GroupKey> keys, List<KeyField> fields, ScanSet scans) {
    Map<DimensionGroup, Map<Dimension, Term>> termsByGroup = new TreeMap<>();
    for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
      KeyField field = fields.get(keyIndex);
      Term term = new Term(field.createHasher(scans), GroupHash.getMultiplier(keyIndex));
      if (keys.get(keyIndex) instanceof DimensionKey(Dimension dimension)
          && dimension != Dimension.ADVERTISER) {
        termsByGroup
            .computeIfAbsent(dimension.getGroup(), _ -> new LinkedHashMap<>())
            .put(dimension, term);
      } else {
        readers.add(createFieldReader(field, term, scans));
      }
    }
    termsByGroup.forEach((group, terms) -> readers.add(createGroupReader(group, terms, scans)));
  }

  /** Writes the hash of each selected row of {@code batch}. */
  void hashRows(RowBatch batch, int[] hashes) {
    int count = batch.getSelectedCount();
    int[] terms = batch.acquireScratch();
    Arrays.fill(hashes, 0, count, 0);
    for (TermReader reader : readers) {
      reader.readTerms(batch, terms);
      for (int row = 0; row < count; row++) {
        hashes[row] += terms[row];
      }
    }
    for (int row = 0; row < count; row++) {
      hashes[row] = GroupHash.finishHash(hashes[row]);
    }
    batch.releaseScratch(terms);
  }

  private static TermReader createFieldReader(KeyField field, Term term, ScanSet scans) {
    TupleMapping.Mapper mapper =
        TupleMapping.tabulateMapper(
            (codes, count, target) -> {
              for (int row = 0; row < count; row++) {
                target[row] = term.computeTerm(codes[row]);
              }
            },
            field.getCodeCount(),
            scans.getMemory());
    return (batch, target) ->
        mapper.mapTuples(field.readCodes(batch), batch.getSelectedCount(), target);
  }

  private static TermReader createGroupReader(
      DimensionGroup group, Map<Dimension, Term> terms, ScanSet scans) {
    StoreDictionary dictionary = scans.getDictionary();
    TupleMapping.Mapper mapper =
        TupleMapping.tabulateMapper(
            (tuples, count, target) -> {
              Arrays.fill(target, 0, count, 0);
              terms.forEach(
                  (dimension, term) -> {
                    for (int row = 0; row < count; row++) {
                      target[row] +=
                          term.computeTerm(dictionary.getValueCode(dimension, tuples[row]));
                    }
                  });
            },
            dictionary.getTupleCount(group),
            scans.getMemory());
    return new TupleMapping(group, mapper, scans.getMemory())::readValues;
  }
}
