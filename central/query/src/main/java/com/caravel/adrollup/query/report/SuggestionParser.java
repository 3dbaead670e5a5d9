package com.caravel.adrollup.query.report;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.DerivedKey;
import com.caravel.adrollup.model.query.DimensionKey;
import com.caravel.adrollup.model.query.FieldNames;
import com.caravel.adrollup.model.query.Filter;
import com.caravel.adrollup.model.query.FilterParser;
import com.caravel.adrollup.model.query.GroupKey;
import com.caravel.adrollup.model.query.Metric;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestContext;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.SortKey;
import java.util.List;
import java.util.Map;

/** Translates a request for value suggestions into a top-N report over one dimension. */
public final class SuggestionParser {
  private static final int DEFAULT_LIMIT = 20;
  private static final int MAX_LIMIT = 1_000;

  private SuggestionParser() {}

  /** Returns the query whose rows are the suggested values, those with most impressions first. */
  public static ReportQuery parseRequest(RequestValue request, RequestContext context) {
    ReportQuery selection =
        ReportQueryParser.parseSelection(request, List.of("dimension", "search", "limit"), context);
    GroupKey key = request.getField("dimension").asChoice(FieldNames.DIMENSIONS);
    RequestValue search = request.getField("search");
    Filter filter = selection.filter();
    if (search.isPresent() && !search.asText().isEmpty()) {
      filter = filter.and(parseSearch(search, key, context));
    }
    return selection.toBuilder()
        .groupBy(List.of(key))
        .currencies(key == DerivedKey.CURRENCY ? context.currencies().get() : Map.of())
        .filter(filter)
        .metrics(List.of(Metric.IMPRESSIONS))
        .orderBy(List.of(new SortKey(Metric.IMPRESSIONS, true)))
        .limit(request.getField("limit").asCount(DEFAULT_LIMIT, MAX_LIMIT))
        .build();
  }

  private static Filter parseSearch(RequestValue search, GroupKey key, RequestContext context) {
    return key instanceof DimensionKey(Dimension dimension) && dimension.isNumeric()
        ? new Filter.IdIn(dimension, List.of(search.asInteger(0)))
        : FilterParser.createSearchFilter(key, search.asText(), context);
  }
}
