package com.caravel.adrollup.query.output;

import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.result.KeyType;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.query.result.Sums;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A column of a report in a tabular format.
 *
 * @param isOptional whether a value can be null
 */
public record ReportColumn(String name, Type type, boolean isOptional, ValueReader reader) {
  /** The column that tells groups from subtotals and others, in a report that has those. */
  static final String ROW_TYPE_NAME = "row_type";

  public ReportColumn(String name, Type type, ValueReader reader) {
    this(name, type, type == Type.NAME || type == Type.RATIO, reader);
  }

  /** What a column holds, and the class of its values. */
  public enum Type {
    /** A Long. */
    ID,
    /** A Long: a count, an hour of the day or a day of the week. */
    INTEGER,
    /** A Long of epoch milliseconds. */
    INSTANT,
    /** A String. */
    TEXT,
    /** A String or null. */
    NAME,
    /** A Long, or a BigInteger beyond 64 bits. */
    AMOUNT,
    /** A Double or null. */
    RATIO
  }

  /** Reads a column's value from a row. */
  @FunctionalInterface
  public interface ValueReader {
    @Nullable Object readValue(ReportRow row);
  }

  /** Returns the keys with their names, the metrics, their previous values and any partial mark. */
  public static List<ReportColumn> listColumns(ReportMetadata metadata) {
    ReportQuery query = metadata.query();
    boolean hasSummaryRows = query.options().shape().hasSummaryRows();
    List<ReportColumn> columns = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < query.groupBy().size(); keyIndex++) {
      GroupKey key = query.groupBy().get(keyIndex);
      Stream.concat(
              Stream.of(createKeyColumn(key, keyIndex)),
              metadata.names().findColumn(query, keyIndex).stream())
          .map(column -> hasSummaryRows ? column.restrictToRows(row -> row.hasKey(key)) : column)
          .forEach(columns::add);
    }
    if (hasSummaryRows) {
      columns.add(
          new ReportColumn(
              ROW_TYPE_NAME,
              Type.TEXT,
              row -> Objects.requireNonNull(row.findGrouping()).getLabel()));
    }
    query.metrics().forEach(metric -> columns.add(createMetricColumn("", metric, row -> row)));
    if (query.options().comparisonRange() != null) {
      for (Metric metric : query.metrics()) {
        columns.add(
            createMetricColumn(
                    "previous_", metric, row -> Objects.requireNonNull(row.getPreviousSums()))
                .restrictToRows(row -> row.getPreviousSums() != null));
      }
    }
    if (metadata.marksRowsPartial()) {
      columns.add(
          new ReportColumn(
              ReportMetadata.COMPLETENESS_FIELD,
              Type.TEXT,
              _ -> metadata.completeness().status().toString()));
    }
    return columns;
  }

  /** Returns this column with null in the rows that hasValue refuses. */
  private ReportColumn restrictToRows(Predicate<ReportRow> hasValue) {
    return new ReportColumn(
        name, type, true, row -> hasValue.test(row) ? reader.readValue(row) : null);
  }

  private static ReportColumn createKeyColumn(GroupKey key, int keyIndex) {
    Type type =
        switch (KeyType.of(key)) {
          case ID -> Type.ID;
          case ORDINAL -> Type.INTEGER;
          case INSTANT -> Type.INSTANT;
          case TEXT -> Type.TEXT;
        };
    return new ReportColumn(
        key.getFieldName(),
        type,
        type == Type.TEXT
            ? row -> new String(row.getTextKey(keyIndex), StandardCharsets.UTF_8)
            : row -> row.getLongKey(keyIndex));
  }

  private static ReportColumn createMetricColumn(
      String prefix, Metric metric, Function<ReportRow, Sums> sumsReader) {
    String name = prefix + metric.getFieldName();
    if (metric.isRatio()) {
      return new ReportColumn(
          name,
          Type.RATIO,
          row -> {
            double ratio = sumsReader.apply(row).getRatio(metric);
            return Double.isNaN(ratio) ? null : ratio;
          });
    }
    return new ReportColumn(
        name,
        metric.dependsOnAmounts() ? Type.AMOUNT : Type.INTEGER,
        row -> {
          Sums sums = sumsReader.apply(row);
          return sums.fitsInLong(metric) ? sums.getLowBits(metric) : sums.getExactSum(metric);
        });
  }
}
