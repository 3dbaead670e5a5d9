package com.caravel.adrollup.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ChainOwnershipTest {
  private final InMemoryBilling billing = new InMemoryBilling();

  @Test
  void refusesAChainForOneAdvertiserInABilledPeriod() throws Exception {
    String january = billing.createStatement("2026-01-01", "2026-02-01");

    assertThatThrownBy(() -> billing.createStatement("2026-01-01", "2026-02-01", "advertiser", 1))
        .hasFieldOrPropertyWithValue("code", "statement_conflict")
        .hasMessageContaining(january);
  }

  @Test
  void chainForAllLeavesAnAdvertiserToItsOwnChain() throws Exception {
    billing.addCharge(1, "2026-01-05T00:00:00Z", 1);
    billing.addCharge(1, "2026-01-15T00:00:00Z", 2);
    billing.addCharge(1, "2026-02-15T00:00:00Z", 4);
    billing.addCharge(2, "2026-02-15T00:00:00Z", 8);
    String own = billing.createStatement("2026-01-10", "2026-02-01", "advertiser", 1);
    String january = billing.createStatement("2026-01-01", "2026-02-01");
    String february = billing.createStatement("2026-02-01", "2026-03-01", "previous", january);

    assertThat(billing.listBilledCosts()).containsExactly(1L, 2L, 0L, 8L);
    assertThat(billing.getStatement(february).notes().overlaps())
        .containsExactly(new StatementNotes.Overlap(1, own));
    assertThat(billing.assessPurge(1).rows()).singleElement().matches(row -> row.campaign() == 2);
    billing.createStatement("2026-02-01", "2026-03-01", "advertiser", 1, "previous", own);
    assertThat(billing.listBilledCosts()).containsExactly(1L, 2L, 4L, 8L);
  }

  @Test
  void ownChainThatEndsInsideAPeriodKeepsOnlyTheRestOfThatPeriod() throws Exception {
    billing.addCharge(1, "2026-01-05T00:00:00Z", 1);
    billing.addCharge(1, "2026-01-15T00:00:00Z", 2);
    billing.addCharge(1, "2026-02-15T00:00:00Z", 4);
    billing.addCharge(1, "2026-01-25T00:00:00Z", 8);
    String own = billing.createStatement("2026-01-10", "2026-01-20", "advertiser", 1);
    String january = billing.createStatement("2026-01-01", "2026-02-01");
    billing.createStatement("2026-02-01", "2026-03-01", "previous", january);

    assertThat(billing.listBilledCosts()).containsExactly(1L, 2L, 4L, 0L);
    assertThat(billing.assessPurge(1).rows()).singleElement().matches(row -> row.campaign() == 3);
    billing.createStatement("2026-01-20", "2026-03-01", "advertiser", 1, "previous", own);
    assertThat(billing.listBilledCosts()).containsExactly(1L, 2L, 4L, 8L);
  }

  @Test
  void billsNoAdjustmentAgainThatTheLongerOfTwoStoredChainsHasBilled() throws Exception {
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    String own = billing.createIndependentStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    billing.addCharge(1, "2026-01-15T00:00:00Z", 1);
    billing.addCharge(1, "2026-02-15T00:00:00Z", 2);
    String february =
        billing.createIndependentStatement("2026-02-01", "2026-03-01", "previous", january);
    billing.addCharge(1, "2026-01-16T00:00:00Z", 4);
    billing.addCharge(1, "2026-03-15T00:00:00Z", 8);

    billing.createStatement("2026-02-01", "2026-04-01", "advertiser", 1, "previous", own);
    billing.createStatement("2026-03-01", "2026-04-01", "previous", february);

    assertThat(billing.listBilledCosts()).containsExactly(1L, 2L, 4L, 8L);
    assertThat(billing.assessPurge(1).rows()).isEmpty();
  }

  @Test
  void chainForAllBillsAnAdvertiserAgainAfterItsOwnChainHasEnded() throws Exception {
    billing.addCharge(1, "2026-01-15T00:00:00Z", 1);
    billing.addCharge(1, "2026-02-15T00:00:00Z", 2);
    billing.addCharge(1, "2026-03-15T00:00:00Z", 4);
    String own = billing.createStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    String january = billing.createStatement("2026-01-01", "2026-02-01");
    String february = billing.createStatement("2026-02-01", "2026-03-01", "previous", january);
    billing.createStatement("2026-03-01", "2026-04-01", "previous", february);

    assertThat(billing.listBilledCosts()).containsExactly(1L, 0L, 4L);
    assertThat(billing.assessPurge(1).rows()).singleElement().matches(row -> row.campaign() == 1);
    billing.createStatement("2026-02-01", "2026-04-01", "advertiser", 1, "previous", own);
    assertThat(billing.listBilledCosts()).containsExactly(1L, 2L, 4L);
  }

  @Test
  void ownChainKeepsItsAdvertiserIfTheChainForAllMovesToAnotherZone() throws Exception {
    billing.addCharge(1, "2026-02-15T00:00:00Z", 1);
    String own = billing.createStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    String january = billing.createStatement("2026-01-01", "2026-02-01");

    billing.createStatement(
        "2026-02-01", "2026-03-01", "previous", january, "time_zone", "America/New_York");
    assertThat(billing.listBilledCosts()).containsExactly(0L);
    billing.createStatement("2026-02-01", "2026-03-01", "advertiser", 1, "previous", own);
    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }

  @Test
  void replacementCannotGiveUpTimesThatTheChainForAllHasSkipped() throws Exception {
    billing.addCharge(1, "2026-01-15T00:00:00Z", 1);
    String own = billing.createStatement("2026-01-01", "2026-03-01", "advertiser", 1);
    String first = billing.createStatement("2026-01-01", "2026-04-01");
    billing.createStatement("2026-04-01", "2026-05-01", "previous", first);

    assertThatThrownBy(
            () ->
                billing.createStatement(
                    "2026-02-01", "2026-03-01", "advertiser", 1, "replaces", own))
        .hasFieldOrPropertyWithValue("code", "statement_conflict");
    billing.createStatement("2026-01-01", "2026-02-01", "advertiser", 1, "replaces", own);
    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }

  @Test
  void replacementOfAStoredStatementBillsItsAdjustmentOnce() throws Exception {
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    String own = billing.createIndependentStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 1);
    String february =
        billing.createIndependentStatement("2026-02-01", "2026-03-01", "previous", january);

    billing.createStatement("2026-02-01", "2026-03-01", "replaces", february);
    billing.createStatement("2026-02-01", "2026-02-01", "advertiser", 1, "previous", own);

    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }

  @Test
  void replacementLeavesAdjustmentsToAStoredStatementThatItNoLongerCovers() throws Exception {
    String own = billing.createIndependentStatement("2026-01-01", "2026-03-01", "advertiser", 1);
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    billing.addCharge(1, "2026-01-20T00:00:00Z", 1);
    String february =
        billing.createIndependentStatement("2026-02-01", "2026-03-01", "previous", january);

    billing.createStatement("2026-02-01", "2026-03-01", "replaces", february);
    billing.createStatement("2026-03-01", "2026-04-01", "advertiser", 1, "previous", own);

    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }

  @Test
  void abandonedChainRepeatsNoAdjustmentWhenALaterOwnChainExists() throws Exception {
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    String own = billing.createIndependentStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 1);
    billing.createIndependentStatement("2026-02-01", "2026-03-01", "previous", january);
    billing.createIndependentStatement("2026-02-01", "2026-03-01", "advertiser", 1);

    billing.createStatement("2026-02-01", "2026-02-01", "advertiser", 1, "previous", own);

    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }

  @Test
  void replacementKeepsTheTimesThatAnOwnStatementHasSkipped() throws Exception {
    billing.addCharge(1, "2026-02-20T00:00:00Z", 1);
    String february = billing.createStatement("2026-02-01", "2026-03-01");
    billing.createStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    billing.createStatement("2026-02-01", "2026-04-01", "advertiser", 1);

    billing.createStatement("2026-02-01", "2026-03-01", "replaces", february);

    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }

  @Test
  void replacementKeepsTheTimesThatAnOwnChainHasSkippedBetweenTwoStatements() throws Exception {
    billing.addCharge(1, "2026-02-05T00:00:00Z", 1);
    String february = billing.createStatement("2026-02-01", "2026-03-01");
    String own = billing.createStatement("2026-01-01", "2026-02-15", "advertiser", 1);
    billing.createStatement("2026-02-15", "2026-04-01", "advertiser", 1, "previous", own);

    billing.createStatement("2026-02-01", "2026-03-01", "replaces", february);

    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }

  @Test
  void replacesAStatementThatHasOnlyAdjustments() throws Exception {
    String january = billing.createStatement("2026-01-01", "2026-02-01");
    billing.addCharge(1, "2026-01-20T00:00:00Z", 1);
    billing.addCharge(1, "2026-02-20T00:00:00Z", 2);
    String first = billing.createStatement("2026-02-01", "2026-02-01", "previous", january);

    String second =
        billing.createStatement("2026-02-01", "2026-02-01", "previous", january, "replaces", first);
    String third = billing.createStatement("2026-02-01", "2026-02-01", "replaces", second);
    assertThat(billing.listBilledCosts()).containsExactly(1L, 0L);
    billing.createStatement("2026-02-01", "2026-03-01", "replaces", third);
    assertThat(billing.listBilledCosts()).containsExactly(1L, 2L);
  }

  @Test
  void adjustsOnceWhereTheLaterStoredStatementCoversPartOfAnother() throws Exception {
    String own = billing.createIndependentStatement("2026-01-01", "2026-03-01", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 1);
    billing.createIndependentStatement("2026-01-01", "2026-02-01");

    billing.createStatement("2026-03-01", "2026-04-01", "advertiser", 1, "previous", own);

    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }

  @Test
  @ExpectedToFail(
      value = "Times of saving expire with the raw rows",
      withExceptions = AssertionError.class)
  void adjustsOnceAfterAnEarlierReleaseHasExpiredTheOverlap() throws Exception {
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    String own = billing.createIndependentStatement("2026-01-15", "2026-02-15", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 1);
    billing.setFloors("2026-01-25", "");

    billing.createStatement("2026-02-01", "2026-03-01", "previous", january);
    billing.createStatement("2026-02-15", "2026-03-15", "advertiser", 1, "previous", own);

    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }

  @Test
  void overlappingChainsAdjustOnceAfterTheirRawRowsHaveExpired() throws Exception {
    billing.addCharge(1, "2026-01-18T00:00:00Z", 100);
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    String own = billing.createIndependentStatement("2026-01-15", "2026-02-15", "advertiser", 1);
    billing.addCharge(1, "2026-01-10T00:00:00Z", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 2);
    assertThat(billing.assessExpiry("2026-01-15", "").obstacles()).isEmpty();
    assertThat(billing.assessExpiry("2026-01-25", "").obstacles())
        .singleElement()
        .matches(obstacle -> obstacle.detail().contains(january));

    String february = billing.createStatement("2026-02-01", "2026-03-01", "previous", january);
    assertThat(billing.assessExpiry("2026-01-25", "").obstacles()).isEmpty();
    billing.setFloors("2026-01-25", "");
    billing.addCharge(1, "2026-01-28T00:00:00Z", 4);
    String replacement = billing.createStatement("2026-02-01", "2026-03-01", "replaces", february);
    billing.createStatement("2026-03-01", "2026-04-01", "previous", replacement);
    billing.createStatement("2026-02-15", "2026-02-15", "advertiser", 1, "previous", own);

    assertThat(billing.listBilledCosts()).containsExactly(200L, 1L, 2L, 4L);
  }

  @Test
  void replacementBeforeTheOtherChainsLastCountBillsNothingAgain() throws Exception {
    String quarter = billing.createIndependentStatement("2026-01-01", "2026-04-01");
    String january =
        billing.createIndependentStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 5_000);
    String april =
        billing.createIndependentStatement("2026-04-01", "2026-05-01", "previous", quarter);
    String february =
        billing.createIndependentStatement(
            "2026-02-01", "2026-03-01", "advertiser", 1, "previous", january);

    billing.createStatement("2026-02-01", "2026-03-01", "advertiser", 1, "replaces", february);
    billing.createStatement("2026-05-01", "2026-06-01", "previous", april);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L);
  }

  @Test
  void replacementAfterTheOverlapHasExpiredRefundsNothing() throws Exception {
    String quarter = billing.createIndependentStatement("2026-01-01", "2026-04-01");
    String january =
        billing.createIndependentStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 5_000);
    String february =
        billing.createIndependentStatement(
            "2026-02-01", "2026-03-01", "advertiser", 1, "previous", january);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 70_000);
    String april = billing.createStatement("2026-04-01", "2026-05-01", "previous", quarter);
    billing.setFloors("2026-02-01", "");

    billing.createStatement("2026-02-01", "2026-03-01", "advertiser", 1, "replaces", february);
    String may = billing.createStatement("2026-05-01", "2026-06-01", "previous", april);
    billing.createStatement("2026-06-01", "2026-07-01", "previous", may);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L, 70_000L);
  }

  @Test
  void replacementDoesNotRepeatADoubleCharge() throws Exception {
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    String own = billing.createIndependentStatement("2026-01-15", "2026-04-15", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 5_000);
    String february =
        billing.createIndependentStatement("2026-02-01", "2026-03-01", "previous", january);
    String successor =
        billing.createIndependentStatement(
            "2026-04-15", "2026-05-15", "advertiser", 1, "previous", own);

    billing.createStatement("2026-04-15", "2026-05-15", "advertiser", 1, "replaces", successor);
    billing.createStatement("2026-03-01", "2026-04-01", "previous", february);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L);
  }

  @Test
  void refusesAReplacementThatCouldRepeatADoubleChargeOfFormatVersion1() {
    String successor = addVersion1Overlap(true);

    assertThatThrownBy(
            () ->
                billing.createStatement(
                    "2026-04-15", "2026-05-15", "advertiser", 1, "replaces", successor))
        .hasFieldOrPropertyWithValue("code", "statement_conflict")
        .hasMessageContainingAll("0.1.0", "campaign=0", "advertiser=1");
  }

  @Test
  void replacesTheOnlyAdjustmentOfFormatVersion1InAnOverlap() throws Exception {
    String successor = addVersion1Overlap(false);

    billing.createStatement("2026-04-15", "2026-05-15", "advertiser", 1, "replaces", successor);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L);
  }

  /** Returns the id of an own statement of release 0.1.0 that adjusts an overlap. */
  private String addVersion1Overlap(boolean isAdjustedTwice) {
    String january = billing.addVersion1Statement("2026-01-01", "2026-02-01", null, List.of());
    String own = billing.addVersion1Statement("2026-01-15", "2026-04-15", 1L, null, List.of());
    billing.addCharge(1, "2026-01-20T00:00:00Z", 5_000);
    List<StatementRow> adjustments = List.of(InMemoryBilling.createRow(1, 0, 5_000));
    if (isAdjustedTwice) {
      billing.addVersion1Statement("2026-02-01", "2026-03-01", january, adjustments);
    }
    return billing.addVersion1Statement("2026-04-15", "2026-05-15", 1L, own, adjustments);
  }

  @Test
  void replacementOfAnExpiredOverlapsChainBillsNothingAgain() throws Exception {
    String quarter = billing.createIndependentStatement("2026-01-01", "2026-04-01");
    String january =
        billing.createIndependentStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 5_000);
    String february =
        billing.createIndependentStatement(
            "2026-02-01", "2026-03-01", "advertiser", 1, "previous", january);
    String march =
        billing.createIndependentStatement(
            "2026-03-01", "2026-04-01", "advertiser", 1, "previous", february);
    String april = billing.createStatement("2026-04-01", "2026-05-01", "previous", quarter);
    billing.setFloors("2026-02-01", "");

    assertThatThrownBy(
            () ->
                billing.createStatement(
                    "2026-03-01", "2026-04-01", "advertiser", 1, "replaces", march))
        .hasFieldOrPropertyWithValue("code", "data_expired");
    billing.createStatement("2026-05-01", "2026-06-01", "previous", april);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L);
  }

  @Test
  void replacementAfterRawExpiryMovesOnlyItsOwnAdjustmentsToTheOtherChain() throws Exception {
    String quarter = billing.createIndependentStatement("2026-01-01", "2026-04-01");
    billing.addCharge(1, "2026-01-20T00:00:00Z", 300);
    String january =
        billing.createIndependentStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 5_000);
    String february =
        billing.createIndependentStatement(
            "2026-02-01", "2026-03-01", "advertiser", 1, "previous", january);
    String april = billing.createStatement("2026-04-01", "2026-05-01", "previous", quarter);
    billing.setFloors("2026-02-01", "");

    billing.createStatement("2026-02-01", "2026-03-01", "advertiser", 1, "replaces", february);
    billing.createStatement("2026-05-01", "2026-06-01", "previous", april);

    assertThat(billing.listBilledCosts()).containsExactly(300L, 5_000L);
  }

  @Test
  void refusesAReplacementWhoseAdjustmentsOnlyExpiredRawRowsCouldDivide() throws Exception {
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    String own = billing.createIndependentStatement("2026-01-15", "2026-04-15", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 5_000);
    billing.createIndependentStatement("2026-02-01", "2026-03-01", "previous", january);
    String successor =
        billing.createIndependentStatement(
            "2026-04-15", "2026-05-15", "advertiser", 1, "previous", own);
    billing.setFloors("2026-02-01", "");

    assertThatThrownBy(
            () ->
                billing.createStatement(
                    "2026-04-15", "2026-05-15", "advertiser", 1, "replaces", successor))
        .hasFieldOrPropertyWithValue("code", "data_expired")
        .hasMessageContainingAll("advertiser=1", "replaces=" + successor);
    String next =
        billing.createStatement("2026-05-15", "2026-06-15", "advertiser", 1, "previous", successor);
    assertThat(billing.getStatement(next).adjustments()).isEmpty();
  }

  @Test
  void replacesAStatementWithoutAdjustmentsAfterTheOverlapHasExpired() throws Exception {
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    billing.addCharge(1, "2026-01-20T00:00:00Z", 5_000);
    String own = billing.createIndependentStatement("2025-12-25", "2026-01-25", "advertiser", 1);
    String successor =
        billing.createIndependentStatement(
            "2026-01-25", "2026-01-25", "advertiser", 1, "previous", own);
    String february = billing.createStatement("2026-02-01", "2026-03-01", "previous", january);
    billing.setFloors("2026-02-01", "");

    billing.createStatement("2026-01-25", "2026-04-01", "advertiser", 1, "replaces", successor);
    billing.createStatement("2026-03-01", "2026-04-01", "previous", february);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L);
  }

  @Test
  void replacementKeepsTheTimesBetweenTwoOwnChains() throws Exception {
    billing.addCharge(1, "2026-02-20T00:00:00Z", 1);
    String february = billing.createStatement("2026-02-01", "2026-03-01");
    billing.createStatement("2026-01-01", "2026-03-01", "advertiser", 1);
    billing.createStatement("2026-03-01", "2026-04-01", "advertiser", 1);

    billing.createStatement("2026-02-01", "2026-03-01", "replaces", february);

    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }

  @Test
  void replacementRepeatsNoAdjustmentOfAThirdChain() throws Exception {
    String shared = billing.createIndependentStatement("2026-01-01", "2026-03-01");
    String january =
        billing.createIndependentStatement("2026-01-01", "2026-02-01", "advertiser", 1);
    String february =
        billing.createIndependentStatement("2026-02-01", "2026-03-01", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 5_000);
    billing.createStatement("2026-02-01", "2026-02-01", "advertiser", 1, "previous", january);

    billing.createStatement("2026-02-01", "2026-03-01", "advertiser", 1, "replaces", february);
    billing.createStatement("2026-03-01", "2026-04-01", "previous", shared);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L);
  }

  @Test
  void backfillOfAnOverlapDuringAStatementIsLeftToTheOtherChain() throws Exception {
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    // An own period inside January would be ceded, so each overlap includes one of its bounds.
    billing.createIndependentStatement("2026-01-15", "2026-02-15", "advertiser", 1);
    billing.createIndependentStatement("2025-12-25", "2026-01-25", "advertiser", 2);
    billing.addCharge(1, "2026-01-10T00:00:00Z", 100);
    billing.addCharge(2, "2026-01-30T00:00:00Z", 200);
    billing.queryListener =
        () -> {
          billing.addCharge(1, "2026-01-20T00:00:00Z", 1);
          billing.addCharge(2, "2026-01-20T00:00:00Z", 1);
        };

    String february = billing.createStatement("2026-02-01", "2026-03-01", "previous", january);

    assertThat(billing.getStatement(february).adjustments())
        .map(row -> row.costMicros().longValueExact())
        .containsExactly(100L, 200L);
  }

  @Test
  void adjustsOnceWhereStoredChainsOverlapWithoutACommonBound() throws Exception {
    String january = billing.createIndependentStatement("2026-01-01", "2026-02-01");
    String own = billing.createIndependentStatement("2026-01-15", "2026-02-15", "advertiser", 1);
    billing.addCharge(1, "2026-01-20T00:00:00Z", 1);

    billing.createStatement("2026-02-01", "2026-03-01", "previous", january);
    billing.createStatement("2026-02-15", "2026-03-15", "advertiser", 1, "previous", own);

    assertThat(billing.listBilledCosts()).containsExactly(1L);
  }
}
