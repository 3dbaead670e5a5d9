package com.caravel.adrollup.model.query;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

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
   */
  public static void checkQuery(ReportQuery query, RequestContext context) {
    boolean separatesRows = query.groupBy().stream().anyMatch(CurrencyCheck::separatesCurrencies);
    if (query.advertiser() != null
        || query.getRequiredSums().stream().noneMatch(Metric::isAmount)
        || (separatesRows && !query.options().totals())) {
      return;
    }
    List<String> currencies =
        context.currencies().get().entrySet().stream()
            .filter(entry -> mayEvaluateTo(true, query.filter(), entry.getKey()))
            .map(Map.Entry::getValue)
            .distinct()
            .sorted()
            .toList();
    if (currencies.size() > 1) {
      String remedy =
          separatesRows
              ? "Omit 'totals'"
              : "Add 'currency' or 'advertiser' to 'group_by'"
                  + (query.options().totals() ? " and omit 'totals'" : "");
      throw ServiceException.invalidRequest(
          "mixed_currencies",
          "The report would add amounts in %s. %s, filter by one 'currency', name advertisers that share one, or use only metrics without cost and revenue."
              .formatted(String.join(", ", currencies), remedy));
    }
  }

  /**
   * Returns whether {@code filter} may give {@code outcome} for some event of {@code advertiser}.
   */
  private static boolean mayEvaluateTo(boolean outcome, Filter filter, long advertiser) {
    Predicate<Filter> mayGiveOutcome = operand -> mayEvaluateTo(outcome, operand, advertiser);
    return switch (filter) {
      case Filter.IdIn ids when ids.dimension() == Dimension.ADVERTISER ->
          ids.matchesId(advertiser) == outcome;
      case Filter.Leaf _, Filter.TypeIn _ -> true;
      case Filter.Not(Filter operand) -> mayEvaluateTo(!outcome, operand, advertiser);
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
