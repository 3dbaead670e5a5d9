package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Refuses a report that could add amounts of different currencies. */
public final class CurrencyCheck {
  private CurrencyCheck() {}

  /** Returns whether grouping by {@code key} keeps currencies apart. */
  public static boolean separatesCurrencies(GroupKey key) {
    return key == DerivedKey.CURRENCY || key.equals(new DimensionKey(Dimension.ADVERTISER));
  }

  /**
   * Throws {@code mixed_currencies} if a sum of {@code query} covers advertisers with different
   * catalog currencies. The outcome does not depend on which of them have events, so a scheduled
   * report does not start to fail with a new campaign.
   *
   * @return {@code query}, with the catalog's currencies if it may also cover an advertiser without
   *     one. Only the events can show that, so its coordinator checks them.
   */
  public static ReportQuery checkQuery(ReportQuery query, RequestContext context) {
    if (!usesAmounts(query)
        || (!addsAdvertisersAmounts(query)
            && CurrencyResolver.selectPeriods(query, context).isEmpty())) {
      return query;
    }
    ReportQuery withCurrencies = CurrencyResolver.addCurrencies(query, context);
    Set<String> currencies =
        new TreeSet<>(listCurrencies(query.filter(), withCurrencies.currencies()));
    withCurrencies
        .currencyPeriods()
        .forEach(
            (advertiser, periods) -> currencies.addAll(checkPeriods(query, advertiser, periods)));
    if (addsAdvertisersAmounts(query) && currencies.size() > 1) {
      throw createError(query, String.join(", ", currencies));
    }
    return needsEventCheck(withCurrencies) ? withCurrencies : query;
  }

  /**
   * Throws if a sum of {@code query} covers several currencies of advertiser.
   *
   * @return the currencies of advertiser that {@code query} selects, if there are several
   */
  private static List<String> checkPeriods(
      ReportQuery query, long advertiser, List<CurrencyPeriod> periods) {
    List<String> currencies =
        periods.stream()
            .filter(period -> !period.excluded())
            .map(period -> period.currency().isEmpty() ? "an unknown currency" : period.currency())
            .distinct()
            .toList();
    if (currencies.size() <= 1 || !mayEvaluateFor(advertiser, true, query.filter())) {
      return List.of();
    }
    if (query.options().totals()
        || !streamGroupings(query).allMatch(grouping -> separatesPeriods(grouping, periods))) {
      throw ServiceException.invalidRequest(
          "mixed_currencies",
          "The report would combine amounts in %s, because the currency of advertiser=%d changes at %s. Group by 'currency' without 'totals', filter by one 'currency', or divide the range at that time."
              .formatted(
                  String.join(", ", currencies),
                  advertiser,
                  Instant.ofEpochMilli(periods.get(1).fromMs())));
    }
    return currencies;
  }

  private static boolean separatesPeriods(ReportQuery query, List<CurrencyPeriod> periods) {
    return query.groupBy().contains(DerivedKey.CURRENCY)
        || (query.options().comparisonRange() == null
            && query.getTimeGrains().stream().anyMatch(grain -> !grain.isCyclic())
            && periods.stream()
                .skip(1)
                .allMatch(
                    period ->
                        TimeBuckets.of(query).findBucket(period.fromMs()).startMs()
                            == period.fromMs()));
  }

  /**
   * Returns whether a sum of {@code query} may cover one of its currencies, and an advertiser that
   * has none.
   */
  public static boolean needsEventCheck(ReportQuery query) {
    Set<Long> listed = query.currencies().keySet();
    return addsAdvertisersAmounts(query)
        && listCurrencies(query.filter(), query.currencies()).size() == 1
        && mayEvaluateTo(
            true,
            query.filter(),
            (ids, outcome) ->
                !(outcome && ids instanceof Filter.IdIn list && listed.containsAll(list.values())));
  }

  private static List<String> listCurrencies(Filter filter, Map<Long, String> catalog) {
    return catalog.entrySet().stream()
        .filter(entry -> mayEvaluateFor(entry.getKey(), true, filter))
        .map(Map.Entry::getValue)
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns whether one sum of {@code query} can have the amounts of several advertisers. */
  private static boolean addsAdvertisersAmounts(ReportQuery query) {
    return query.advertiser() == null
        && usesAmounts(query)
        && (!separatesRows(query) || query.options().totals());
  }

  /** Creates {@code mixed_currencies}, whose message names {@code currencies}. */
  public static ServiceException createError(ReportQuery query, String currencies) {
    String remedy =
        separatesRows(query)
            ? "Omit 'totals'"
            : "Add 'currency' or 'advertiser' to 'group_by'"
                + (query.options().shape().hasSummaryRows() ? ", 'subtotals' and 'limit_per'" : "")
                + (query.options().totals() ? " and omit 'totals'" : "");
    return ServiceException.invalidRequest(
        "mixed_currencies",
        "The report would add amounts in %s. %s, filter by one 'currency', name advertisers that share one, or use only metrics without cost and revenue."
            .formatted(currencies, remedy));
  }

  /** Returns whether {@code filter} may give {@code outcome} for some event of advertiser. */
  static boolean mayEvaluateFor(long advertiser, boolean outcome, Filter filter) {
    return mayEvaluateTo(
        outcome, filter, (ids, idsOutcome) -> ids.matchesId(advertiser) == idsOutcome);
  }

  private static boolean usesAmounts(ReportQuery query) {
    return query.getRequiredSums().stream().anyMatch(Metric::isAmount);
  }

  private static boolean separatesRows(ReportQuery query) {
    return streamGroupings(query)
        .allMatch(
            grouping -> grouping.groupBy().stream().anyMatch(CurrencyCheck::separatesCurrencies));
  }

  /** Returns a query for each kind of row of query. */
  private static Stream<ReportQuery> streamGroupings(ReportQuery query) {
    return query.options().shape().listGroupings(query.groupBy()).stream()
        .map(grouping -> query.selectGrouping(grouping.keys()));
  }

  /**
   * Returns whether {@code filter} may give {@code outcome} for some event of an advertiser, for
   * whom {@code advertiserTest} tells whether a list or range of advertisers may give an outcome.
   */
  private static boolean mayEvaluateTo(
      boolean outcome, Filter filter, BiPredicate<Filter.IdLeaf, Boolean> advertiserTest) {
    Predicate<Filter> mayGiveOutcome = operand -> mayEvaluateTo(outcome, operand, advertiserTest);
    return switch (filter) {
      case Filter.IdLeaf ids when ids.dimension() == Dimension.ADVERTISER ->
          advertiserTest.test(ids, outcome);
      case Filter.Leaf _, Filter.TypeIn _ -> true;
      case Filter.Not(Filter operand) -> mayEvaluateTo(!outcome, operand, advertiserTest);
      case Filter.All(List<Filter> operands) ->
          outcome
              ? operands.stream().allMatch(mayGiveOutcome)
              : operands.stream().anyMatch(mayGiveOutcome);
      case Filter.Any(List<Filter> operands) ->
          outcome
              ? operands.stream().anyMatch(mayGiveOutcome)
              : operands.stream().allMatch(mayGiveOutcome);
    };
  }
}
