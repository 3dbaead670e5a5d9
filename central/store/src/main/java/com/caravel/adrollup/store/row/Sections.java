package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.stream.IntStream;

/**
 * Section ids. A section holds one advertiser's rows of one kind: live rows, void rows, or the
 * retractions of either. A retraction is a copy of a row that a better body has displaced. Keeping
 * the kinds apart lets scans run without a per-row flag.
 */
public final class Sections {
  private static final int RETRACTION_BIT = 1;
  private static final int VOID_BIT = 2;
  private static final int KIND_BITS = 2;

  private Sections() {}

  public static int getLiveSection(int advertiserCode) {
    return advertiserCode << KIND_BITS;
  }

  public static int getSection(int advertiserCode, boolean isVoid) {
    return getLiveSection(advertiserCode) | (isVoid ? VOID_BIT : 0);
  }

  /** Returns the section that holds the retractions of the rows of sectionId. */
  public static int getRetractionSection(int sectionId) {
    return sectionId | RETRACTION_BIT;
  }

  /** Returns the section that holds the rows that sectionId retracts. */
  public static int getRetractedSection(int sectionId) {
    return sectionId & ~RETRACTION_BIT;
  }

  /** Returns the ids of all kinds of sections of an advertiser. */
  public static IntStream listSections(int advertiserCode) {
    return IntStream.range(getLiveSection(advertiserCode), getLiveSection(advertiserCode + 1));
  }

  public static int getAdvertiserCode(int sectionId) {
    return sectionId >> KIND_BITS;
  }

  public static long getAdvertiser(Dictionary dictionary, int sectionId) {
    return dictionary.getLong(Dimension.ADVERTISER, getAdvertiserCode(sectionId));
  }

  public static boolean isRetraction(int sectionId) {
    return (sectionId & RETRACTION_BIT) != 0;
  }

  /** Returns what one row of the section adds to the number of stored identities. */
  public static int getRowWeight(int sectionId) {
    return isRetraction(sectionId) ? -1 : 1;
  }

  /** Returns what one row of the section adds to the number of reported events. */
  public static int getEventWeight(int sectionId) {
    return (sectionId & VOID_BIT) == 0 ? getRowWeight(sectionId) : 0;
  }
}
