package com.caravel.adrollup.store.row;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.store.dictionary.Dictionary;
import java.util.stream.IntStream;

/**
 * Section ids. A section holds one advertiser's rows of one kind, which lets scans run without a
 * per-row flag.
 *
 * <ul>
 *   <li>Live and void rows are the winners of their identities. Reports scan only live rows and
 *       their retractions.
 *   <li>A retimed row is a live winner with an earlier time of saving. It comes with a retimed
 *       retraction of the row that it replaces, so the two change no sum.
 *   <li>Superseded rows are the other bodies of an identity: earlier revisions, and the losers of
 *       conflicts.
 * </ul>
 *
 * Each kind has a section of retractions. A retraction is a copy of a row that no longer holds.
 *
 * <p>An id has, from bit 0: the retraction flag, the void flag, the advertiser's code (27 bits),
 * the retimed flag and the superseded flag.
 */
public final class Sections {
  private static final int RETRACTION_BIT = 1;
  private static final int VOID_BIT = 2;
  private static final int KIND_BITS = 2;
  private static final int RETIMED_BIT = 1 << 29;
  private static final int SUPERSEDED_BIT = 1 << 30;

  private Sections() {}

  public static int getLiveSection(int advertiserCode) {
    return advertiserCode << KIND_BITS;
  }

  public static int getSection(int advertiserCode, boolean isVoid) {
    return getLiveSection(advertiserCode) | (isVoid ? VOID_BIT : 0);
  }

  public static int getRetimedSection(int advertiserCode) {
    return getLiveSection(advertiserCode) | RETIMED_BIT;
  }

  public static int getSupersededSection(int advertiserCode) {
    return getLiveSection(advertiserCode) | SUPERSEDED_BIT;
  }

  /** Returns the section in which the rows of sectionId would be, if they were not superseded. */
  public static int clearSupersededFlag(int sectionId) {
    return sectionId & ~SUPERSEDED_BIT;
  }

  /** Returns the sections of an advertiser's winners that are not void, with their retractions. */
  public static IntStream listWinnerSections(int advertiserCode) {
    return listSections(advertiserCode).filter(id -> !isVoid(id) && !isSuperseded(id));
  }

  public static IntStream listSupersededSections(int advertiserCode) {
    return listSections(advertiserCode).filter(Sections::isSuperseded);
  }

  /** Returns the section whose rows count with the opposite sign. */
  public static int negateSection(int sectionId) {
    return sectionId ^ RETRACTION_BIT;
  }

  /** A superseded section can have void rows too. */
  public static boolean isVoid(int sectionId) {
    return (sectionId & VOID_BIT) != 0;
  }

  public static boolean isRetimed(int sectionId) {
    return (sectionId & RETIMED_BIT) != 0;
  }

  public static boolean isSuperseded(int sectionId) {
    return (sectionId & SUPERSEDED_BIT) != 0;
  }

  /**
   * Returns a value that is equal for the sections whose rows and retractions cancel each other.
   */
  public static int getCancellationGroup(int sectionId) {
    return sectionId & ~(RETRACTION_BIT | RETIMED_BIT);
  }

  /** Returns the section that holds the retractions of the rows of sectionId. */
  public static int getRetractionSection(int sectionId) {
    return sectionId | RETRACTION_BIT;
  }

  /** Returns the ids of all kinds of sections of an advertiser. */
  public static IntStream listSections(int advertiserCode) {
    return IntStream.of(
            getLiveSection(advertiserCode),
            getSection(advertiserCode, true),
            getRetimedSection(advertiserCode),
            getSupersededSection(advertiserCode))
        .flatMap(sectionId -> IntStream.of(sectionId, getRetractionSection(sectionId)));
  }

  public static int getAdvertiserCode(int sectionId) {
    return (sectionId & (RETIMED_BIT - 1)) >> KIND_BITS;
  }

  /** Returns the id of the same kind of section for another advertiser code. */
  public static int withAdvertiserCode(int sectionId, int advertiserCode) {
    return sectionId ^ getLiveSection(getAdvertiserCode(sectionId) ^ advertiserCode);
  }

  public static long getAdvertiser(Dictionary dictionary, int sectionId) {
    return dictionary.getLong(Dimension.ADVERTISER, getAdvertiserCode(sectionId));
  }

  public static boolean isRetraction(int sectionId) {
    return (sectionId & RETRACTION_BIT) != 0;
  }

  /** Returns what one row of the section adds to the number of stored bodies. */
  public static int getRowWeight(int sectionId) {
    return isRetraction(sectionId) ? -1 : 1;
  }

  /** Returns what one row of the section adds to the number of reported events. */
  public static int getEventWeight(int sectionId) {
    return (sectionId & (VOID_BIT | RETIMED_BIT | SUPERSEDED_BIT)) == 0
        ? getRowWeight(sectionId)
        : 0;
  }
}
