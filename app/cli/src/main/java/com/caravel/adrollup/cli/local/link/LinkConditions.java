package com.caravel.adrollup.cli.local.link;

/**
 * The state of the link of one site or zone.
 *
 * @param bytesPerSecond the bandwidth of each direction, or 0 for no limit
 */
public record LinkConditions(boolean cut, long roundTripMs, long bytesPerSecond) {
  public static final LinkConditions UNRESTRICTED = new LinkConditions(false, 0, 0);

  public LinkConditions withCut(boolean newCut) {
    return new LinkConditions(newCut, roundTripMs, bytesPerSecond);
  }
}
