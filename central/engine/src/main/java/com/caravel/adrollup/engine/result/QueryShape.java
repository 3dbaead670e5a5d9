package com.caravel.adrollup.engine.result;

import com.caravel.adrollup.model.query.FieldNames;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.MetricCondition;
import com.caravel.adrollup.model.query.ReportField;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.SortKey;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields of a {@link ReportQuery} that differ between the rounds of its merge. */
public record QueryShape(
    List<Metric> sums, List<MetricCondition> having, List<Order> orderBy, int limit) {
  /**
   * The JSON form of a {@link SortKey}.
   *
   * @param formula the field if it is a formula, which a request can define outside the schema
   */
  public record Order(String field, boolean descending, @Nullable Metric formula) {
    static Order of(SortKey sortKey) {
      return new Order(
          sortKey.field().getFieldName(),
          sortKey.descending(),
          sortKey.field() instanceof Metric metric && metric.isFormula() ? metric : null);
    }

    SortKey toSortKey(ReportQuery query) {
      if (formula != null) {
        return new SortKey(formula, descending);
      }
      return new SortKey(
          Stream.<ReportField>concat(
                  query.groupBy().stream(),
                  FieldNames.of(query.schema()).getMetrics().values().stream())
              .filter(candidate -> candidate.getFieldName().equals(field))
              .findFirst()
              .orElseThrow(),
          descending);
    }
  }

  public QueryShape {
    sums = List.copyOf(sums);
    having = List.copyOf(having);
    orderBy = List.copyOf(orderBy);
  }

  static QueryShape of(ReportQuery query) {
    return new QueryShape(
        List.copyOf(query.getRequiredSums()),
        query.having(),
        query.orderBy().stream().map(Order::of).toList(),
        query.limit());
  }

  ReportQuery applyTo(ReportQuery query) {
    return query.toBuilder()
        .metrics(sums)
        .having(having)
        .orderBy(orderBy.stream().map(order -> order.toSortKey(query)).toList())
        .limit(limit)
        .build();
  }
}
