package com.caravel.adrollup.billing;

import com.caravel.adrollup.query.result.Timestamp;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * What a statement bills. from, to and timeZone apply to each advertiser without {@link
 * AdvertiserBounds}.
 *
 * @param advertiser null for all advertisers
 * @param previous the id of the preceding statement of the chain
 * @param replaces the id of the statement that this one cancels
 */
public record StatementPeriod(
    Timestamp from,
    Timestamp to,
    String timeZone,
    @Nullable Long advertiser,
    @Nullable String previous,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String replaces) {
  public boolean coversAdvertiser(long advertiserId) {
    return advertiser == null || advertiser == advertiserId;
  }
}
