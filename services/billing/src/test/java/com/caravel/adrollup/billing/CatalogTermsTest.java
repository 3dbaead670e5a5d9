package com.caravel.adrollup.billing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements whose advertiser's catalog entry has changed or is missing. */
class CatalogTermsTest {
  private final InMemoryBilling billing = new InMemoryBilling();

  @Test
  void replacementRelabelsNoAmountWithoutConfirmation() throws Exception {
    String id = createStatementBeforeCurrencyChange();

    assertThatThrownBy(() -> billing.createStatement("2026-01-01", "2026-02-01", "replaces", id))
        .hasFieldOrPropertyWithValue("code", "currency_changed")
        .hasMessageContainingAll("advertiser=1", "GBP", "JPY");
  }

  @ParameterizedTest
  @CsvSource({"false, GBP", "true, JPY"})
  void replacementHasTheSelectedCurrency(boolean changeCurrency, String expectedCurrency)
      throws Exception {
    String id = createStatementBeforeCurrencyChange();

    String replacementId =
        billing.createStatement(
            "2026-01-01", "2026-02-01", "replaces", id, "change_currency", changeCurrency);

    assertThat(billing.getStatement(replacementId).rows())
        .map(StatementRow::currency)
        .containsExactly(expectedCurrency);
  }

  @ParameterizedTest
  @CsvSource({"2026-01-01, 2026-01-15", "2026-01-01, 2026-02-20", "2026-01-25, 2026-02-01"})
  void replacementInTheBilledCurrencyCannotMoveTimesToAnotherCurrency(String from, String to)
      throws Exception {
    String id = createStatementBeforeCurrencyChange();

    assertThatThrownBy(
            () -> billing.createStatement(from, to, "replaces", id, "change_currency", false))
        .hasFieldOrPropertyWithValue("code", "currency_changed");

    setCatalogEntry("GBP", "UTC");
    billing.createStatement(from, to, "replaces", id, "change_currency", false);
  }

  @Test
  @ExpectedToFail(
      value = "An advertiser without a catalog entry is billed in UTC",
      withExceptions = AssertionError.class)
  void advertiserWithALateEntryIsBilledInItsOwnMonths() throws Exception {
    // This is 1 February in Tokyo.
    billing.addCharge(1, "2026-01-31T20:00:00Z", 1_000);
    String january = billing.createStatement("2026-01-01", "2026-02-01");
    setCatalogEntry("JPY", "Asia/Tokyo");

    String february = billing.createStatement("2026-02-01", "2026-03-01", "previous", january);

    assertThat(billing.getStatement(february).rows()).hasSize(1);
  }

  private String createStatementBeforeCurrencyChange() throws Exception {
    setCatalogEntry("GBP", "UTC");
    billing.addCharge(1, "2026-01-20T00:00:00Z", 1_000);
    String id = billing.createStatement("2026-01-01", "2026-02-01");
    setCatalogEntry("JPY", "UTC");
    return id;
  }

  private void setCatalogEntry(String currency, String zone) {
    billing.catalog.clear();
    billing.catalog.add(
        new AdvertiserEntry("1", null, currency, zone, false, Map.of(), Map.of(), Map.of()));
  }
}
