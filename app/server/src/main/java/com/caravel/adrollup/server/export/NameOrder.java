package com.caravel.adrollup.server.export;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.query.output.RowWriter;
import com.caravel.adrollup.query.result.ReportRow;
import com.caravel.adrollup.server.http.Exchange;
import com.caravel.adrollup.server.query.CatalogNames;
import com.caravel.adrollup.server.query.QueryRoutes;
import java.io.IOException;
import java.text.CollationKey;
import java.text.Collator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Orders the rows of a download by the catalog's names of one key, as a person expects. */
record NameOrder(Dimension dimension, int keyIndex, boolean isDescending) {
  static final String PARAMETER = "order_by_name";

  /** All rows are in memory. */
  private static final int MAX_ROW_COUNT = 50_000;

  /** A row's view, and a collation key of {@link #MAX_COMPARED_LENGTH} characters. */
  static final int BYTES_PER_ROW = 1_500;

  private static final int MAX_COMPARED_LENGTH = 200;
  private static final Pattern DIGITS = Pattern.compile("\\d{1,19}");

  private record NamedRow(CollationKey name, ReportRow row) {}

  /** Returns the order that the request asks for, or null. */
  static @Nullable NameOrder parseOrder(Exchange exchange, ReportQuery query, long rowCount) {
    RequestValue parameter = QueryRoutes.readParameter(exchange, PARAMETER);
    if (!parameter.isPresent()) {
      return null;
    }
    if (!query.options().names()
        || query.options().shape().hasSummaryRows()
        || rowCount > MAX_ROW_COUNT) {
      throw ServiceException.invalidRequest(
          "invalid_parameter",
          "%s needs a report with names, without subtotals or others, and of at most %d rows"
              .formatted(PARAMETER, MAX_ROW_COUNT));
    }
    Map<String, NameOrder> orders = new TreeMap<>();
    CatalogNames.findKeyIndexes(query)
        .forEach(
            (dimension, index) -> {
              orders.put(dimension.getFieldName(), new NameOrder(dimension, index, false));
              orders.put(dimension.getFieldName() + ":desc", new NameOrder(dimension, index, true));
            });
    return parameter.asChoice(orders);
  }

  /**
   * Returns rows in this order. An id without a name stands for itself, and ties keep their order.
   */
  List<ReportRow> sortRows(List<ReportRow> rows, CatalogNames names)
      throws IOException, InterruptedException {
    Collator collator = Collator.getInstance(Locale.ROOT);
    List<NamedRow> namedRows = new ArrayList<>();
    names.writeRows(
        rows,
        new RowWriter() {
          @Override
          public void writeRow(ReportRow row) {
            String name =
                Objects.requireNonNullElseGet(
                    names.findName(dimension, row), () -> Long.toString(row.getLongKey(keyIndex)));
            namedRows.add(new NamedRow(collator.getCollationKey(normalizeName(name)), row));
          }

          @Override
          public void finishOutput() {}
        });
    Comparator<NamedRow> order = Comparator.comparing(NamedRow::name);
    return namedRows.stream()
        .sorted(isDescending ? order.reversed() : order)
        .map(NamedRow::row)
        .toList();
  }

  /** Precedes each number by its length, so that 9 sorts before 10. The collator ignores spaces. */
  private static String normalizeName(String name) {
    String text =
        DIGITS
            .matcher(name)
            .replaceAll(
                digits ->
                    String.format(Locale.ROOT, "%02d%s", digits.group().length(), digits.group()))
            .replaceAll("[ -]", "_");
    return text.substring(0, Math.min(text.length(), MAX_COMPARED_LENGTH));
  }
}
