package com.caravel.adrollup.store.segment;

/** The advertiser ids from first to last, inclusive. */
public record AdvertiserRange(long first, long last) {
  public boolean containsAdvertiser(long advertiser) {
    return advertiser >= first && advertiser <= last;
  }
}
