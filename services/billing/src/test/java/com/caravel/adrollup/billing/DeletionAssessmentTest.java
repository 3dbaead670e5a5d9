package com.caravel.adrollup.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.RetentionState;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.query.result.Timestamp;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DeletionAssessmentTest {
  private static final String JANUARY_END = "2026-01-31T23:59:59Z";

  private final InMemoryBilling billing = new InMemoryBilling();

  @Test
  void rawExpiryExposesTheAdjustmentOfAPeriodThatStartsInsideAQuarterHour() throws Exception {
    String january = billing.createStatement("2026-01-01", JANUARY_END);
    billing.createStatement(JANUARY_END, "2026-03-01", "previous", january);
    billing.addCharge(1, "2026-02-20T10:00:00Z", 5_000);

    assertThat(listCosts(billing.assessExpiry("2026-02-01", ""))).containsExactly(5_000L);
    assertThat(listCosts(billing.assessExpiry("2026-01-31", ""))).isEmpty();
  }

  @Test
  void adjustsAPeriodWhoseStartInsideAQuarterHourHasExpired() throws Exception {
    billing.addCharge(1, "2026-01-31T23:59:58Z", 100);
    billing.addCharge(1, "2026-01-31T23:59:59.500Z", 200);
    String january = billing.createStatement("2026-01-01", JANUARY_END);
    String february = billing.createStatement(JANUARY_END, "2026-03-01", "previous", january);
    assertThat(billing.assessExpiry("2026-02-01", "").obstacles()).isEmpty();
    billing.setFloors("2026-02-01", "");
    billing.addCharge(1, "2026-02-20T10:00:00Z", 5_000);

    String march = billing.createStatement("2026-03-01", "2026-04-01", "previous", february);

    assertThat(billing.listBilledCosts()).containsExactly(100L, 200L, 5_000L);
    assertThat(billing.getStatement(march).adjustments())
        .singleElement()
        .extracting(StatementRow::periodFrom)
        .hasToString("2026-01-31T23:59:59.000Z");
  }

  @Test
  void continuesAChainWhoseEndInsideAQuarterHourHasExpired() throws Exception {
    billing.addCharge(1, "2026-01-31T23:59:58Z", 100);
    billing.addCharge(1, "2026-01-31T23:59:59.500Z", 200);
    String january = billing.createStatement("2026-01-01", JANUARY_END);
    billing.setFloors("2026-02-10", "");

    billing.createStatement(JANUARY_END, "2026-03-01", "previous", january);

    assertThat(billing.listBilledCosts()).containsExactly(100L, 200L);
  }

  @Test
  void chainWithoutAReadableBoundBlocksExpiryAndContinuesAfterItOnlyWithAnOption()
      throws Exception {
    billing.addCharge(1, "2026-01-31T23:59:59.500Z", 200);
    billing.addCharge(1, "2026-02-01T00:00:00Z", 400);
    String january = billing.createStatement("2026-01-01T00:00:01Z", JANUARY_END);
    assertThat(billing.assessExpiry("2026-02-10", "").obstacles())
        .singleElement()
        .matches(obstacle -> obstacle.detail().contains("successor"));
    billing.setFloors("2026-02-10", "");

    assertThat(listCosts(billing.assessPurge(1))).containsExactly(400L);
    assertThatThrownBy(
            () -> billing.createStatement(JANUARY_END, "2026-03-01", "previous", january))
        .hasMessageContaining("accept_expired");
    billing.createStatement(JANUARY_END, "2026-03-01", "previous", january, "accept_expired", true);

    assertThat(billing.listBilledCosts()).containsExactly(0L, 400L);
  }

  @Test
  void purgeExposesTheAmountsBetweenTwoChains() throws Exception {
    billing.addCharge(1, "2026-02-10T10:00:00Z", 100);
    billing.addCharge(1, "2026-03-10T10:00:00Z", 200);
    billing.addCharge(1, "2026-04-10T10:00:00Z", 400);
    billing.createStatement("2026-01-01", "2026-02-01");
    billing.createStatement("2026-03-01", "2026-04-01");

    assertThat(listCosts(billing.assessPurge(1))).containsExactlyInAnyOrder(100L, 400L);
  }

  @Test
  void chainThatAnotherFollowsBillsItsAdjustmentsWithAnEmptyPeriod() throws Exception {
    String january = billing.createStatement("2026-01-01", "2026-02-01");
    billing.createStatement("2026-02-01", "2026-03-01");
    billing.addCharge(1, "2026-01-10T10:00:00Z", 100);
    assertThat(listCosts(billing.assessPurge(1))).containsExactly(100L);

    billing.createStatement("2026-02-01", "2026-02-01", "previous", january);

    assertThat(billing.listBilledCosts()).containsExactly(100L);
    assertThat(listCosts(billing.assessPurge(1))).isEmpty();
  }

  @Test
  void expiryWaitsUntilAdjustmentsOfFormatVersion1HaveTheirPeriods() throws Exception {
    billing.addCharge(1, "2026-01-10T10:00:00Z", 100);
    String january = billing.addVersion1Statement("2026-01-01", "2026-02-01", null, List.of());
    String february = billing.addVersion1Statement("2026-02-01", "2026-03-01", january, List.of());
    String march =
        billing.addVersion1Statement(
            "2026-03-01", "2026-04-01", february, List.of(InMemoryBilling.createRow(1, 0, 100)));

    assertThat(billing.assessExpiry("2026-02-01", "2026-02-01").obstacles())
        .singleElement()
        .matches(obstacle -> obstacle.detail().contains("0.1.0"));
    billing.createStatement("2026-04-01", "2026-05-01", "previous", march);
    assertThat(billing.assessExpiry("2026-02-01", "2026-02-01").obstacles()).isEmpty();
  }

  @Test
  void statementNamesAPeriodThatAnUnguardedExpiryHasLeftWithoutAReadableStart() throws Exception {
    String february = billing.createStatement(JANUARY_END, "2026-03-01");
    String march = billing.createStatement("2026-03-01", "2026-04-01", "previous", february);
    billing.setFloors("2026-02-10", "");
    billing.addCharge(1, "2026-02-20T10:00:00Z", 5_000);

    String april = billing.createStatement("2026-04-01", "2026-05-01", "previous", march);

    assertThat(billing.getStatement(march).notes().unadjustedPeriods()).isEmpty();
    assertThat(billing.getStatement(april).notes().unadjustedPeriods())
        .containsExactly(
            new StatementNotes.UnadjustedPeriod(
                null, Timestamp.parse(JANUARY_END), Timestamp.parse("2026-03-01T00:00:00Z")));
  }

  @Test
  void statementNamesAPeriodWhoseChangeAnExpiredAdjustmentOfFormatVersion1Hides() throws Exception {
    billing.addCharge(1, "2026-02-10T10:00:00Z", 30);
    String january = billing.addVersion1Statement("2026-01-01", "2026-02-01", null, List.of());
    String february = billing.addVersion1Statement("2026-02-01", "2026-03-01", january, List.of());
    String march =
        billing.addVersion1Statement(
            "2026-03-01", "2026-04-01", february, List.of(InMemoryBilling.createRow(1, 0, 100)));
    billing.setFloors("2026-02-01", "2026-02-01");

    String april = billing.createStatement("2026-04-01", "2026-05-01", "previous", march);

    assertThat(billing.getStatement(april).notes().unadjustedPeriods())
        .containsExactly(
            new StatementNotes.UnadjustedPeriod(
                1L,
                Timestamp.parse("2026-02-01T00:00:00Z"),
                Timestamp.parse("2026-03-01T00:00:00Z")));
  }

  @Test
  void adjustsAPeriodThatAnUnguardedExpiryHasLeftWithoutAReadableStart() throws Exception {
    String february = billing.createIndependentStatement(JANUARY_END, "2026-03-01");
    billing.setFloors("2026-02-10", "");
    billing.addCharge(1, "2026-02-20T10:00:00Z", 5_000);

    billing.createStatement("2026-03-01", "2026-04-01", "previous", february);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L);
  }

  @Test
  void changeAfterAnExpiredStartBlocksExpiryUntilItIsBilledOnce() throws Exception {
    billing.addCharge(1, "2026-01-31T23:59:58Z", 100);
    billing.addCharge(1, "2026-01-31T23:59:59.500Z", 200);
    billing.addCharge(1, "2026-02-05T00:00:00Z", 400);
    String february = billing.createIndependentStatement(JANUARY_END, "2026-03-01");
    billing.setFloors("2026-02-10", "");
    billing.addCharge(1, "2026-02-20T10:00:00Z", 5_000);
    assertThat(listCosts(billing.assessExpiry("2026-02-25", ""))).isEmpty();
    assertThat(listCosts(billing.assessExpiry("2026-03-01", ""))).containsExactly(5_000L);

    String march = billing.createStatement("2026-03-01", "2026-04-01", "previous", february);
    String replacement = billing.createStatement("2026-03-01", "2026-04-01", "replaces", march);
    billing.createStatement("2026-04-01", "2026-05-01", "previous", replacement);

    assertThat(billing.listBilledCosts()).containsExactly(0L, 200L, 400L, 5_000L);
    assertThat(listCosts(billing.assessExpiry("2026-03-01", ""))).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The billed sum includes a part that can no longer be counted",
      withExceptions = AssertionError.class)
  void adjustsAPeriodWhoseFirstRollupsAnUnguardedExpiryHasDeleted() throws Exception {
    String february = billing.createIndependentStatement("2026-02-01", "2026-03-01");
    billing.setFloors("2026-02-10", "2026-02-10");
    billing.addCharge(1, "2026-02-20T10:00:00Z", 5_000);

    billing.createStatement("2026-03-01", "2026-04-01", "previous", february);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L);
  }

  @Test
  void statementThatWasComputedBeforeAnExpiryIsNotStoredAfterIt() {
    var initial = billing.settings;
    billing.setFloors("2026-02-10", "2026-02-10");

    StatementStore.checkNoDeletion(billing.settings, billing.settings);
    assertThatThrownBy(() -> StatementStore.checkNoDeletion(initial, billing.settings))
        .hasFieldOrPropertyWithValue("code", "retention_changed");
  }

  @Test
  void expiredStartRefundsNoPredecessorChangeInTheRows() throws Exception {
    String january = billing.createStatement("2026-01-01", JANUARY_END);
    billing.addCharge(1, "2026-01-20T10:00:00Z", 5_000);
    billing.setFloors("2026-02-10", "");
    String february = billing.createStatement(JANUARY_END, "2026-03-01", "previous", january);
    billing.setFloors("2026-02-10", "2026-01-05");

    String march = billing.createStatement("2026-03-01", "2026-04-01", "previous", february);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L);
    assertThat(billing.getStatement(march).notes().unadjustedPeriods()).hasSize(1);
  }

  @Test
  void expiredStartRefundsNoPredecessorChangeInTheAdjustments() throws Exception {
    billing.catalog.add(
        new AdvertiserEntry("2", null, null, "Asia/Tokyo", false, Map.of(), Map.of(), Map.of()));
    String january = billing.createStatement("2026-01-01", JANUARY_END);
    String february = billing.createStatement(JANUARY_END, "2026-03-01", "previous", january);
    billing.addCharge(1, "2026-01-20T10:00:00Z", 5_000);
    billing.setFloors("2026-02-10", "2026-01-01");
    String march = billing.createStatement("2026-03-01", "2026-04-01", "previous", february);
    billing.setFloors("2026-02-10", "2026-01-02");

    billing.createStatement("2026-04-01", "2026-05-01", "previous", march);

    assertThat(billing.listBilledCosts()).containsExactly(5_000L);
  }

  @Test
  void onlyAnUncheckedExpiryLeavesAnUnchangeablePeriodUnadjusted() throws Exception {
    String february = billing.createStatement(JANUARY_END, "2026-03-01");
    for (String rawFloor : List.of("2026-03-01", "2026-03-02")) {
      var initial = billing.settings;
      billing.setFloors(rawFloor, "");
      billing.settings = expireWithCheck(initial, billing.settings);
    }
    String march = billing.createStatement("2026-03-01", "2026-04-01", "previous", february);
    assertThat(billing.getStatement(march).notes().unadjustedPeriods()).isEmpty();

    String may = billing.createStatement("2026-04-30T23:59:59Z", "2026-06-01");
    billing.setFloors("2026-06-01", "");
    var unchecked = billing.settings;
    billing.setFloors("2026-06-02", "");
    billing.settings = expireWithCheck(unchecked, billing.settings);
    String june = billing.createStatement("2026-06-01", "2026-07-01", "previous", may);
    assertThat(billing.getStatement(june).notes().unadjustedPeriods()).hasSize(1);
  }

  private static List<Long> listCosts(UnbilledAmounts.Exposure exposure) {
    return exposure.rows().stream().map(row -> row.costMicros().longValueExact()).toList();
  }

  /** Returns initial after a checked expiry to the floors of target. */
  private static Settings expireWithCheck(Settings initial, Settings target) {
    RetentionState.Floors floors = RetentionState.read(target).floors();
    return RetentionState.applyTransition(
        initial,
        state -> state.fenceExpiry(floors.rawMs()).commitExpiry(floors, Coverage.EMPTY, true));
  }
}
