package com.caravel.adrollup.billing;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.model.query.ReportQueryParser;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.query.result.Timestamp;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a statement bills.
 *
 * @param advertiser null for all advertisers
 * @param previous the id of the statement whose adjustments it carries
 */
public record StatementPeriod(
    Timestamp from,
    Timestamp to,
    String timeZone,
    @Nullable Long advertiser,
    @Nullable String previous) {
  /** Parses the body of a request for a statement. */
  public static StatementPeriod parse(RequestValue request) {
    request.checkFields(List.of("from", "to", "time_zone", "advertiser", "previous"));
    ReportQuery selection = ReportQueryParser.parseSelection(request, List.of("previous"));
    RequestValue previous = request.getField("previous");
    return new StatementPeriod(
        new Timestamp(selection.fromMs()),
        new Timestamp(selection.toMs()),
        selection.timeZone().id(),
        selection.advertiser(),
        previous.isPresent() ? previous.asText() : null);
  }

  /** Throws unless a chain that ends with earlier can continue with this period. */
  void checkFollows(StatementPeriod earlier) {
    if (!Objects.equals(advertiser, earlier.advertiser)) {
      throw ServiceException.invalidRequest(
          "invalid_previous",
          "advertiser=%s differs from advertiser=%s of the previous statement"
              .formatted(advertiser, earlier.advertiser));
    }
    if (!from.equals(earlier.to)) {
      throw ServiceException.invalidRequest(
          "invalid_previous",
          "from=%s differs from to=%s of the previous statement, which has time_zone=%s, so events would be billed twice or never"
              .formatted(from, earlier.to, earlier.timeZone));
    }
  }
}
