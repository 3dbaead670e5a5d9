package com.caravel.adrollup.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.query.RequestValue;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.query.result.Timestamp;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class StatementDraftTest {
  private static final List<String> ZONES =
      List.of(
          "UTC",
          "Asia/Tokyo",
          "Asia/Kathmandu",
          "America/Los_Angeles",
          "Pacific/Kiritimati",
          "Pacific/Pago_Pago");

  private record Charge(long advertiser, long timeMs, long costMicros) {}

  private final List<Charge> charges = new ArrayList<>();
  private final Map<Long, AdvertiserEntry> catalog = new TreeMap<>();
  private final List<Statement> statements = new ArrayList<>();
  private Settings settings = Settings.DEFAULTS;

  @Test
  void billsEachChargeOnceInItsPeriodWhileTheCatalogChanges() throws Exception {
    LocalDate firstDay = LocalDate.parse("2026-03-05");
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      charges.clear();
      catalog.clear();
      statements.clear();
      for (int day = 0; day < 8; day++) {
        setCatalogEntry(random.nextInt(4), ZONES.get(random.nextInt(ZONES.size())), "USD");
        for (int index = 0; index < 30; index++) {
          charges.add(
              new Charge(
                  random.nextInt(5),
                  Zone.UTC.getStartMs(firstDay)
                      + Duration.ofMinutes(15L * random.nextInt(800)).toMillis(),
                  random.nextInt(-3, 9)));
        }
        appendStatement(firstDay.plusDays(day).toString(), firstDay.plusDays(day + 1L).toString());
      }
      for (long advertiser : List.of(0L, 1L, 2L, 3L, 4L)) {
        Timestamp expectedFrom = statements.getFirst().getTerms().getBounds(advertiser).from();
        for (Statement statement : statements) {
          AdvertiserBounds bounds = statement.getTerms().getBounds(advertiser);
          assertThat(bounds.from()).as("seed=%d", seed).isEqualTo(expectedFrom);
          assertThat(bounds.to().epochMs()).isGreaterThanOrEqualTo(bounds.from().epochMs());
          expectedFrom = bounds.to();
          Stream<StatementRow> adjustments =
              statements.stream()
                  .flatMap(later -> later.adjustments().stream())
                  .filter(
                      row ->
                          bounds.from().equals(row.periodFrom())
                              && !bounds.from().equals(bounds.to()));
          assertThat(
                  Stream.concat(statement.rows().stream(), adjustments)
                      .filter(row -> row.advertiser() == advertiser)
                      .mapToLong(row -> row.costMicros().longValueExact())
                      .sum())
              .as("seed=%d", seed)
              .isEqualTo(
                  charges.stream()
                      .filter(
                          charge ->
                              charge.advertiser() == advertiser
                                  && charge.timeMs() >= bounds.from().epochMs()
                                  && charge.timeMs() < bounds.to().epochMs())
                      .mapToLong(Charge::costMicros)
                      .sum());
        }
      }
    }
  }

  @Test
  void adjustsEachPeriodSeparatelyAndInItsOwnCurrency() throws Exception {
    setCatalogEntry(1, "UTC", "BGN");
    addCharge("2026-10-10T00:00:00Z", 7);
    appendStatement("2026-10-01", "2026-11-01");
    setCatalogEntry(1, "UTC", "EUR");
    appendStatement("2026-11-01", "2026-12-01");
    addCharge("2026-10-10T00:00:00Z", -7);
    addCharge("2026-11-10T00:00:00Z", 7);
    assertThat(appendStatement("2026-12-01", "2027-01-01"))
        .containsExactly("-7 BGN 2026-10-01T00:00:00.000Z", "7 EUR 2026-11-01T00:00:00.000Z");
  }

  @Test
  void continuesAChainWhoseFirstPeriodHasExpired() throws Exception {
    addCharge("2026-10-10T00:00:00Z", 1);
    addCharge("2026-10-20T00:00:00Z", 2);
    appendStatement("2026-10-01", "2026-11-01");
    appendStatement("2026-11-01", "2026-12-01");
    settings = settings.with(RetentionSettings.ROLLUP_FLOOR.key(), "2026-10-15");
    addCharge("2026-11-10T00:00:00Z", 4);
    assertThat(appendStatement("2026-12-01", "2027-01-01"))
        .containsExactly("4 null 2026-11-01T00:00:00.000Z");
    assertThat(statements.getLast().notes().expiredBefore())
        .hasToString("2026-10-15T00:00:00.000Z");
    statements.clear();
    assertThatThrownBy(() -> appendStatement("2026-10-01", "2026-11-01"))
        .hasMessageContaining("retention_rollup_floor");
  }

  @Test
  void replacementKeepsTheAmountsOfAPurgedAdvertiser() throws Exception {
    appendStatement("2026-10-01", "2026-11-01");
    addCharge("2026-10-10T00:00:00Z", 1);
    addCharge("2026-11-10T00:00:00Z", 2);
    List<String> expected = appendStatement("2026-11-01", "2026-12-01");
    charges.clear();
    settings = settings.with(RetentionSettings.PURGED_ADVERTISERS.key(), "1");
    assertThat(appendStatement("2026-11-01", "2026-12-01", statements.removeLast()))
        .hasSize(2)
        .isEqualTo(expected);
    assertThat(appendStatement("2026-12-01", "2027-01-01")).isEmpty();
    assertThat(statements.getLast().notes().purgedAdvertisers()).containsExactly(1L);
  }

  @Test
  void countsTheAdjustmentsOfAVersion1StatementThatFollowsARollback() throws Exception {
    assertThat(appendStatement("2026-08-01", "2026-09-01")).isEmpty();
    addCharge("2026-08-10T00:00:00Z", 3);
    appendVersion1Statement("2026-09-01", "2026-10-01", List.of(createRow(1, 3)));
    assertThat(appendStatement("2026-10-01", "2026-11-01")).isEmpty();
    assertThat(appendStatement("2026-11-01", "2026-12-01")).isEmpty();
  }

  @Test
  void dividesTheAdjustmentsOfFormatVersion1AmongTheirPeriods() throws Exception {
    appendVersion1Statement("2026-08-01", "2026-09-01", List.of());
    appendVersion1Statement("2026-09-01", "2026-10-01", List.of());
    addCharge("2026-08-10T00:00:00Z", 1);
    addCharge("2026-09-10T00:00:00Z", 2);
    appendVersion1Statement("2026-10-01", "2026-11-01", List.of(createRow(1, 3)));
    setCatalogEntry(1, "America/Los_Angeles", "USD");
    addCharge("2026-11-01T03:00:00Z", 8);
    assertThat(appendStatement("2026-11-01", "2026-12-01")).containsExactly("8 USD null");
    addCharge("2026-08-10T00:00:00Z", -4);
    addCharge("2026-09-10T00:00:00Z", 4);
    assertThat(appendStatement("2026-12-01", "2027-01-01"))
        .containsExactly("-4 USD 2026-08-01T00:00:00.000Z", "4 USD 2026-09-01T00:00:00.000Z");
  }

  @Test
  void refusesANewerFormat() {
    assertThatThrownBy(
            () -> Statement.decode("id", Json.toBytes(Map.of("format_version", 4, "tax", 1))))
        .isInstanceOf(UnsupportedFormatException.class);
  }

  private List<String> appendStatement(String from, String to) throws Exception {
    return appendStatement(from, to, null);
  }

  /** Returns the cost, currency and period_from of each row and adjustment. */
  private List<String> appendStatement(String from, String to, @Nullable Statement replaced)
      throws Exception {
    StatementChain chain =
        new StatementChain(statements.isEmpty() ? null : "id", List.copyOf(statements));
    PeriodTerms terms =
        new StatementRequest(
                new RequestValue("", Json.MAPPER.valueToTree(Map.of("from", from, "to", to))))
            .resolveTerms(List.copyOf(catalog.values()), chain);
    StatementDraft draft = new StatementDraft(terms, chain, replaced, settings);
    StatementDraft.Amounts amounts =
        draft.computeAmounts(
            new TotalsSource() {
              @Override
              public List<StatementRow> queryTotals(BilledPeriod period) {
                return sumCharges(period);
              }

              @Override
              public List<StatementRow> querySavedTotals(SavedTotals.Selection selection) {
                throw new AssertionError(
                    "A chain without overlaps has read selection=" + selection);
              }
            },
            () -> settings);
    statements.add(
        Statement.decode(
            "id",
            Json.toBytes(
                new Statement(
                    Statement.FORMAT_VERSION,
                    terms.period(),
                    amounts.rows(),
                    amounts.adjustments(),
                    List.of(),
                    List.copyOf(terms.boundsByAdvertiser().values()),
                    amounts.attributedAdjustments(),
                    new StatementNotes(
                        List.of(),
                        List.of(),
                        List.of(),
                        amounts.purgedAdvertisers(),
                        draft.findExpiredBefore(),
                        List.of(),
                        amounts.unadjustedPeriods()),
                    amounts.overlapTotals()))));
    return Stream.concat(amounts.rows().stream(), amounts.adjustments().stream())
        .map(row -> row.costMicros() + " " + row.currency() + " " + row.periodFrom())
        .toList();
  }

  private void appendVersion1Statement(String from, String to, List<StatementRow> adjustments) {
    StatementPeriod period =
        new StatementPeriod(
            Timestamp.parse(from + "T00:00:00Z"),
            Timestamp.parse(to + "T00:00:00Z"),
            "UTC",
            null,
            null,
            null);
    statements.add(
        new Statement(
            1,
            period,
            List.of(),
            adjustments,
            List.of(),
            List.of(),
            List.of(),
            StatementNotes.NONE,
            List.of()));
  }

  private List<StatementRow> sumCharges(BilledPeriod period) {
    assertThat(period.listRanges())
        .allMatch(range -> range.fromMs() >= settings.get(RetentionSettings.ROLLUP_FLOOR));
    CampaignSums sums = new CampaignSums();
    for (Charge charge : charges) {
      TimeRange range = period.getRange(charge.advertiser());
      if (charge.timeMs() >= range.fromMs() && charge.timeMs() < range.toMs()) {
        sums.addRow(createRow(charge.advertiser(), charge.costMicros()));
      }
    }
    return sums.listRows();
  }

  private void addCharge(String time, long costMicros) {
    charges.add(new Charge(1, Timestamp.parse(time).epochMs(), costMicros));
  }

  private void setCatalogEntry(long advertiser, String zone, String currency) {
    catalog.put(
        advertiser,
        new AdvertiserEntry(
            Long.toString(advertiser), null, currency, zone, false, Map.of(), Map.of(), Map.of()));
  }

  private static StatementRow createRow(long advertiser, long costMicros) {
    return StatementRow.of(
        advertiser,
        0,
        LongStream.of(0, 0, 0, costMicros, 0).mapToObj(BigInteger::valueOf).toList());
  }
}
