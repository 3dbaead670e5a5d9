package com.caravel.adrollup.engine.scan;

import com.caravel.adrollup.engine.result.GroupHash;
import com.caravel.adrollup.engine.result.KeyColumn;
import com.caravel.adrollup.engine.result.LongColumn;
import com.caravel.adrollup.engine.result.TextColumn;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.CurrencyPeriod;
import com.caravel.adrollup.model.query.DerivedKey;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.TimeGrain;
import com.caravel.adrollup.store.StoreDictionary;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The codes and values of one {@code group_by} key within one dictionary. Immutable. */
public sealed interface KeyField {
  int getCodeCount();

  int[] readCodes(RowBatch batch);

  /**
   * Returns the values of {@code codes}, and passes the size of strings to {@code memoryReserver}.
   */
  KeyColumn materializeCodes(int[] codes, LongConsumer memoryReserver);

  /** Returns a function that compares a code's value with the value of {@code referenceCode}. */
  IntUnaryOperator createComparator(int referenceCode);

  /** Returns the value's term of {@link GroupHash}. */
  int hashValue(int code);

  /** Returns {@link #hashValue} with a cache. */
  default IntUnaryOperator createHasher(ScanSet scans) {
    return scans.cacheByCode(getCodeCount(), this::hashValue);
  }

  static KeyField of(GroupKey key, ReportQuery query, ScanSet scans) {
    StoreDictionary dictionary = scans.getDictionary();
    TimeIndex timeIndex = scans.getTimeIndex();
    return switch (key) {
      case DerivedKey.TYPE ->
          new Derived(listTypeNames(query, scans.getTypeMask()), RowBatch::readTypeCodes);
      case DerivedKey.CURRENCY -> createCurrencyField(query);
      case TimeGrain grain ->
          new Numeric(
              timeIndex.getCodeCount(),
              RowBatch::readTimeCodes,
              code -> timeIndex.getKeyValue(grain, code));
      case DimensionKey(Dimension dimension) when dimension.isNumeric() ->
          new Numeric(
              dictionary.getValueCount(dimension),
              batch -> batch.readValueCodes(dimension),
              code -> dictionary.getLong(dimension, code));
      case DimensionKey(Dimension dimension) -> new Text(dictionary, dimension);
    };
  }

  /** Returns the names by code of the types in {@code typeMask}, and empty ones between them. */
  private static List<String> listTypeNames(ReportQuery query, int typeMask) {
    return IntStream.range(0, Integer.SIZE - Integer.numberOfLeadingZeros(typeMask))
        .mapToObj(
            code ->
                ((typeMask >> code) & 1) == 0
                    ? ""
                    : query.schema().getTypeName(EventType.fromCode(code)))
        .toList();
  }

  private static KeyField createCurrencyField(ReportQuery query) {
    List<String> values =
        Stream.of(
                Stream.of(""),
                query.currencies().values().stream(),
                query.currencyPeriods().values().stream()
                    .flatMap(List::stream)
                    .map(CurrencyPeriod::currency))
            .flatMap(Function.identity())
            .distinct()
            .sorted()
            .toList();
    // No scan crosses a change of its advertiser's currency.
    return new Derived(
        values,
        batch ->
            batch.repeatCode(
                Collections.binarySearch(
                    values,
                    query.getCurrency(
                        batch.getScan().getAdvertiser(), batch.getScan().getMinTimeMs()))));
  }

  /** A {@link DerivedKey}, whose codes are indexes into the ASCII strings {@code values}. */
  record Derived(List<String> values, Function<RowBatch, int[]> reader) implements KeyField {
    @Override
    public int getCodeCount() {
      return values.size();
    }

    @Override
    public int[] readCodes(RowBatch batch) {
      return reader.apply(batch);
    }

    @Override
    public KeyColumn materializeCodes(int[] codes, LongConsumer memoryReserver) {
      return TextColumn.fromCodes(codes, this::getUtf8, memoryReserver);
    }

    @Override
    public IntUnaryOperator createComparator(int referenceCode) {
      return code -> values.get(code).compareTo(values.get(referenceCode));
    }

    @Override
    public int hashValue(int code) {
      return GroupHash.hashText(getUtf8(code));
    }

    private byte[] getUtf8(int code) {
      return values.get(code).getBytes(StandardCharsets.UTF_8);
    }
  }

  /** An id dimension or a time grain. */
  record Numeric(int codeCount, Function<RowBatch, int[]> reader, IntToLongFunction values)
      implements KeyField {
    @Override
    public int getCodeCount() {
      return codeCount;
    }

    @Override
    public int[] readCodes(RowBatch batch) {
      return reader.apply(batch);
    }

    @Override
    public KeyColumn materializeCodes(int[] codes, LongConsumer memoryReserver) {
      return new LongColumn(Arrays.stream(codes).mapToLong(values).toArray());
    }

    @Override
    public IntUnaryOperator createComparator(int referenceCode) {
      long reference = values.applyAsLong(referenceCode);
      return code -> Long.compare(values.applyAsLong(code), reference);
    }

    @Override
    public int hashValue(int code) {
      return GroupHash.hashLong(values.applyAsLong(code));
    }
  }

  /** A string dimension. */
  record Text(StoreDictionary dictionary, Dimension dimension) implements KeyField {
    @Override
    public int getCodeCount() {
      return dictionary.getValueCount(dimension);
    }

    @Override
    public int[] readCodes(RowBatch batch) {
      return batch.readValueCodes(dimension);
    }

    @Override
    public KeyColumn materializeCodes(int[] codes, LongConsumer memoryReserver) {
      return TextColumn.fromCodes(
          codes, code -> dictionary.getUtf8(dimension, code), memoryReserver);
    }

    @Override
    public IntUnaryOperator createComparator(int referenceCode) {
      byte[] reference = dictionary.getUtf8(dimension, referenceCode);
      IntUnaryOperator comparator =
          dictionary instanceof DictionaryCache.View view
              ? view.createComparator(dimension, reference)
              : code -> Arrays.compareUnsigned(dictionary.getUtf8(dimension, code), reference);
      return code -> code == referenceCode ? 0 : comparator.applyAsInt(code);
    }

    @Override
    public int hashValue(int code) {
      return GroupHash.hashText(dictionary.getUtf8(dimension, code));
    }

    @Override
    public IntUnaryOperator createHasher(ScanSet scans) {
      if (!(dictionary instanceof DictionaryCache.View view)
          || view.getHashCache(dimension).length < getCodeCount()) {
        return KeyField.super.createHasher(scans);
      }
      int[] sharedHashes = view.getHashCache(dimension);
      return code -> {
        int hash = sharedHashes[code];
        if (hash == 0) {
          hash = hashValue(code);
          sharedHashes[code] = hash;
        }
        return hash;
      };
    }
  }
}
