package com.caravel.adrollup.billing;

import com.caravel.adrollup.query.result.Timestamp;
import org.jspecify.annotations.Nullable;

/** The event times [from, to) and the currency in which a statement bills one advertiser. */
public record AdvertiserBounds(
    long advertiser, Timestamp from, Timestamp to, String timeZone, @Nullable String currency) {}
