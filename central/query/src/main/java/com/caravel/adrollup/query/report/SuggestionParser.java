package com.caravel.adrollup.query.report;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.query.CurrencyResolver;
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
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** Translates a request for value suggestions into a top-N report over one dimension. */
public final class SuggestionParser {
  private static final int DEFAULT_LIMIT = 20;
  private static final int MAX_LIMIT = 1_000;

  private SuggestionParser() {}

  /** Returns the query whose rows are the suggested values, those with most impressions first. */
  public static ReportQuery parseRequest(RequestValue request, RequestContext context) {
    ReportQuery selection =
        ReportQueryParser.parseSelection(request, List.of("dimension", "search", "limit"), context);
    GroupKey key =
        request.getField("dimension").asChoice(FieldNames.of(context.schema()).getDimensions());
    RequestValue search = request.getField("search");
    Filter filter = selection.filter();
    if (search.isPresent() && !search.asText().isEmpty()) {
      if (key == DerivedKey.CURRENCY) {
        return parseRequest(moveCurrencySearchToFilters(request), context);
      }
      filter = filter.and(parseSearch(search, key, context));
    }
    ReportQuery query =
        selection.toBuilder()
            .groupBy(List.of(key))
            .filter(filter)
            .metrics(List.of(Metric.IMPRESSIONS))
            .orderBy(List.of(new SortKey(Metric.IMPRESSIONS, true)))
            .limit(request.getField("limit").asCount(DEFAULT_LIMIT, MAX_LIMIT))
            .build();
    return key == DerivedKey.CURRENCY ? CurrencyResolver.addCurrencies(query, context) : query;
  }

  /** Only the request's filters can select some of an advertiser's currencies. */
  private static RequestValue moveCurrencySearchToFilters(RequestValue request) {
    ObjectNode fields = request.node().deepCopy();
    fields
        .withArrayProperty("filters")
        .addObject()
        .put("dimension", "currency")
        .put("op", "contains")
        .put("ignore_case", true)
        .set("value", fields.remove("search"));
    return new RequestValue(request.path(), fields);
  }

  private static Filter parseSearch(RequestValue search, GroupKey key, RequestContext context) {
    return key instanceof DimensionKey(Dimension dimension) && dimension.isNumeric()
        ? new Filter.IdIn(dimension, List.of(search.asInteger(0)))
        : FilterParser.createSearchFilter(key, search.asText(), context);
  }
}
