package com.caravel.adrollup.billing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.billing.InMemoryBilling.Charge;
import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.time.Zone;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Runs random statements, backfills, corrections, purges and expiries, and then continues every
 * chain. Each charge from its advertiser's first statement on must then be billed exactly once,
 * unless a deletion has discarded it. {@code -Dbilling.seeds} sets the number of runs.
 */
class BillingModelTest {
  private static final LocalDate FIRST_DAY = LocalDate.parse("2026-03-01");
  private static final int DAY_COUNT = 40;
  private static final int ADVERTISER_COUNT = 4;
  private static final int STEP_COUNT = 80;
  private static final int FINAL_ROUND_COUNT = 6;
  private static final List<String> ZONES =
      List.of("UTC", "Asia/Tokyo", "Asia/Kathmandu", "America/Los_Angeles");

  @Test
  void billsEveryAcknowledgedAmountOnceUnlessItIsDiscarded() {
    Map<String, Integer> countsByOutcome = new TreeMap<>();
    for (int seed = 0; seed < Integer.getInteger("billing.seeds", 400); seed++) {
      executeRun(new Run(seed, countsByOutcome), seed);
    }
    assertThat(countsByOutcome)
        .containsKeys(
            "statement",
            "replacement",
            "statement refused",
            "expiry",
            "expiry refused",
            "expiry forced",
            "purge",
            "purge refused",
            "purge forced",
            "stored overlap",
            "stored statement replaced");
  }

  @Test
  void adjustsStoredChainsWithDifferentBoundsOnce() {
    for (int seed = 0; seed < Integer.getInteger("billing.seeds", 400) / 2; seed++) {
      Run run = new Run(seed, new TreeMap<>());
      run.hasDifferentStoredBounds = true;
      executeRun(run, seed);
    }
  }

  @Test
  void reversesTheRefundOfACostThatOnlyAReplacedStatementBilled() {
    int seed = 6172;
    Run run = new Run(seed, new TreeMap<>());
    run.hasDifferentStoredBounds = true;
    executeRun(run, seed);
  }

  private static void executeRun(Run run, int seed) {
    try {
      run.executeSteps();
    } catch (Exception | AssertionError e) {
      throw new AssertionError("seed=%d:\n%s".formatted(seed, String.join("\n", run.log)), e);
    }
  }

  /** The requests that created a chain. Bounds are dates or UTC times, which sort as text. */
  private static final class Chain {
    final @Nullable Long advertiser;
    final String from;
    String lastFrom;
    String to;
    @Nullable String lastId;

    /** The statements that release 0.2.0 created and that are not replaced. */
    final List<String> storedIds = new ArrayList<>();

    /** The statement of release 0.2.0 that has been replaced. */
    @Nullable String replacedStoredId;

    Chain(@Nullable Long advertiser, String from) {
      this.advertiser = advertiser;
      this.from = from;
      lastFrom = from;
      to = from;
    }
  }

  private static final class Run {
    final List<String> log = new ArrayList<>();

    boolean hasDifferentStoredBounds;
    private final Random random;
    private final Map<String, Integer> countsByOutcome;
    private final InMemoryBilling billing = new InMemoryBilling();
    private final List<Chain> chains = new ArrayList<>();

    /** By index of the charge: every cost that it has had, and 0. */
    private final List<Set<Long>> costHistories = new ArrayList<>();

    /** By index of the charge: what the valid statements of release 0.2.0 bill in excess. */
    private final Map<Integer, Long> duplicateCosts = new HashMap<>();

    /** By advertiser: the start of its first statement. */
    private final Map<Long, Long> firstBilledMs = new HashMap<>();

    /** The charges that were discarded, or were deleted before any chain had reached them. */
    private final Set<Integer> exemptIndexes = new HashSet<>();

    /** The charges of a replaced statement of release 0.2.0 that another chain had refunded. */
    private final Set<Integer> refundedIndexes = new HashSet<>();

    private long discardedBeforeMs = Long.MIN_VALUE;
    private int rawFloorDay = -1;
    private int rollupFloorDay = -1;

    Run(int seed, Map<String, Integer> countsByOutcome) {
      random = new Random(seed * 0x9E3779B97F4A7C15L);
      this.countsByOutcome = countsByOutcome;
    }

    void executeSteps() throws Exception {
      for (int advertiser = 1; advertiser < ADVERTISER_COUNT; advertiser++) {
        String zone = ZONES.get(random.nextInt(ZONES.size()));
        log.add("advertiser=%d has time_zone=%s".formatted(advertiser, zone));
        billing.catalog.add(
            new AdvertiserEntry(
                Integer.toString(advertiser),
                null,
                "USD",
                zone,
                false,
                Map.of(),
                Map.of(),
                Map.of()));
      }
      for (int count = 0; count < 20; count++) {
        addCharge();
      }
      if (hasDifferentStoredBounds || random.nextInt(3) == 0) {
        storeOverlappingChains();
        if (random.nextBoolean()) {
          Chain chain = chains.get(random.nextInt(chains.size()));
          tryStatement(chain, chain.to, true);
        }
      }
      for (int step = 0; step < STEP_COUNT; step++) {
        int choice = random.nextInt(100);
        if (choice < 25) {
          addCharge();
        } else if (choice < 35) {
          correctCharge();
        } else if (choice < 40 || chains.isEmpty()) {
          startChain();
        } else if (choice < 77) {
          Chain chain = chains.get(random.nextInt(chains.size()));
          boolean replaces = random.nextInt(5) == 0;
          String from = replaces ? chain.lastFrom : chain.to;
          tryStatement(
              chain, !replaces && random.nextInt(10) == 0 ? from : drawBoundAfter(from), replaces);
        } else if (choice < 96) {
          expireEvents();
        } else {
          purgeAdvertiser();
        }
        checkBilledCosts(false);
      }
      finishChains();
      checkBilledCosts(true);
      for (long advertiser = 0; advertiser < ADVERTISER_COUNT; advertiser++) {
        assertThat(billing.assessPurge(advertiser).rows())
            .allMatch(row -> isExempt((int) row.campaign()));
      }
    }

    private void addCharge() {
      // Many charges lie in the last quarter hour of a day, on either side of its last second.
      long timeMs =
          Zone.of(ZONES.get(random.nextInt(ZONES.size())))
                  .getStartMs(FIRST_DAY.plusDays(random.nextInt(DAY_COUNT)))
              - List.of(0L, 500L, 1_500L, random.nextLong(Duration.ofDays(1).toMillis()))
                  .get(random.nextInt(4));
      addCharge(new Charge(random.nextInt(ADVERTISER_COUNT), timeMs, random.nextInt(1, 1_000)));
    }

    private void addCharge(Charge charge) {
      if (isAccepted(charge)) {
        log.add("index=%d: %s".formatted(billing.charges.size(), charge));
        billing.charges.add(charge);
        costHistories.add(new HashSet<>(List.of(0L, charge.costMicros())));
      }
    }

    private void correctCharge() {
      int index = random.nextInt(billing.charges.size());
      Charge charge = billing.charges.get(index);
      if (isAccepted(charge)) {
        long costMicros = random.nextBoolean() ? 0 : random.nextInt(1, 1_000);
        log.add("index=%d gets cost_micros=%d".formatted(index, costMicros));
        billing.charges.set(index, new Charge(charge.advertiser(), charge.timeMs(), costMicros));
        costHistories.get(index).add(costMicros);
      }
    }

    private boolean isAccepted(Charge charge) {
      return charge.timeMs() >= billing.settings.get(RetentionSettings.RAW_FLOOR)
          && !billing
              .settings
              .get(RetentionSettings.PURGED_ADVERTISERS)
              .contains(charge.advertiser());
    }

    /**
     * Adds chains of both kinds that overlap, as release 0.2.0 allowed, with backfills and
     * corrections between their statements.
     */
    private void storeOverlappingChains() throws Exception {
      recordOutcome("stored overlap", "");
      Chain shared = new Chain(null, formatDay(2 * random.nextInt(2)));
      Chain own = new Chain(1L, formatDay(2 * random.nextInt(2)));
      for (int count = random.nextInt(2, 9); count > 0; count--) {
        if (random.nextInt(4) == 0) {
          own = new Chain(1L, own.to);
        }
        Chain chain = random.nextBoolean() ? shared : own;
        String to =
            LocalDate.parse(chain.to)
                .plusDays(hasDifferentStoredBounds ? 2L * random.nextInt(1, 4) : 2)
                .toString();
        recordStatement(
            chain,
            chain.to,
            to,
            billing.createIndependentStatement(
                chain.to, to, "advertiser", chain.advertiser, "previous", chain.lastId));
        chain.storedIds.add(Objects.requireNonNull(chain.lastId));
        addCharge(
            new Charge(
                1,
                Instant.parse(to + "T00:00:00Z").toEpochMilli()
                    - random.nextLong(Duration.ofDays(6).toMillis()),
                random.nextInt(1, 1_000)));
        correctCharge();
      }
      computeDuplicateCosts();
    }

    /** Of two stored chains that bill a charge, the one that counted it first is in excess. */
    private void computeDuplicateCosts() {
      duplicateCosts.clear();
      for (int index = 0; index < billing.charges.size(); index++) {
        Charge charge = billing.charges.get(index);
        List<Chain> covering =
            chains.stream()
                .filter(chain -> chain.storedIds.stream().anyMatch(id -> isInPeriod(charge, id)))
                .toList();
        if (covering.size() > 1) {
          Chain first =
              Collections.min(
                  covering, Comparator.comparingInt(chain -> getLastCountIndex(chain, charge)));
          duplicateCosts.put(index, billing.listBilledCosts(first.storedIds).get(index));
        }
      }
    }

    /** A replaced statement that did not adjust a period has confirmed the valid ones' sums. */
    private int getLastCountIndex(Chain chain, Charge charge) {
      String periodId =
          chain.storedIds.stream().filter(id -> isInPeriod(charge, id)).findFirst().orElseThrow();
      String id = chain.replacedStoredId;
      if (id == null
          || billing.getStatement(id).adjustments().stream()
              .filter(row -> row.advertiser() == charge.advertiser())
              .anyMatch(row -> isInPeriod(billing.charges.get((int) row.campaign()), periodId))) {
        id = chain.storedIds.getLast();
      }
      return Integer.parseInt(id.replace("statement-", ""));
    }

    private boolean isInPeriod(Charge charge, String id) {
      PeriodTerms terms = billing.getStatement(id).getTerms();
      return terms.period().coversAdvertiser(charge.advertiser())
          && terms.toBilledPeriod().getRange(charge.advertiser()).containsTime(charge.timeMs());
    }

    private void startChain() throws Exception {
      Long advertiser =
          random.nextBoolean() ? null : Long.valueOf(random.nextInt(ADVERTISER_COUNT));
      String from =
          drawBoundAfter(formatDay(2 * random.nextInt(chains.isEmpty() ? 1 : DAY_COUNT / 4)));
      tryStatement(new Chain(advertiser, from), drawBoundAfter(from), false);
    }

    private void tryStatement(Chain chain, String to, boolean replaces) throws Exception {
      // Without raw rows, a new chain or a new end may meet a bound that has expired already.
      if ((replaces || chain.lastId == null)
          && chain.lastFrom.compareTo(formatDay(rawFloorDay + 1)) < 0) {
        if (random.nextInt(4) > 0) {
          return;
        }
        discardedBeforeMs =
            Math.max(discardedBeforeMs, billing.settings.get(RetentionSettings.RAW_FLOOR));
      }
      try {
        createStatement(chain, to, replaces);
      } catch (ServiceException e) {
        assertThat(e.getCode())
            .as(e.getMessage())
            .isIn("statement_conflict", "data_expired", "invalid_replaces");
        recordOutcome("statement refused", e.getMessage());
      }
    }

    private void createStatement(Chain chain, String to, boolean replaces) throws Exception {
      // The option would move a requested bound that has expired.
      boolean acceptsExpired =
          discardedBeforeMs > Long.MIN_VALUE
              && chain.lastId != null
              && (!to.endsWith("Z") || to.compareTo(formatFloor(rawFloorDay)) > 0);
      String from = replaces ? chain.lastFrom : chain.to;
      String id =
          billing.createStatement(
              from,
              to,
              "advertiser",
              chain.advertiser,
              replaces ? "replaces" : "previous",
              chain.lastId,
              "accept_expired",
              acceptsExpired);
      recordOutcome(replaces ? "replacement" : "statement", "");
      if (replaces && chain.storedIds.remove(chain.lastId)) {
        recordOutcome("stored statement replaced", "");
        chain.replacedStoredId = chain.lastId;
        recordForeignRefunds(chain);
        computeDuplicateCosts();
      }
      recordStatement(chain, from, to, id);
    }

    private void recordForeignRefunds(Chain chain) {
      List<Long> replacedCosts =
          billing.listBilledCosts(List.of(Objects.requireNonNull(chain.replacedStoredId)));
      for (Chain other : chains) {
        for (String id = other.lastId;
            id != null && !other.storedIds.contains(id) && !id.equals(chain.replacedStoredId);
            id = billing.getStatement(id).period().previous()) {
          billing.getStatement(id).adjustments().stream()
              .filter(row -> row.costMicros().signum() < 0)
              .map(row -> (int) row.campaign())
              .filter(index -> replacedCosts.get(index) > 0)
              .forEach(refundedIndexes::add);
        }
      }
    }

    private void recordStatement(Chain chain, String from, String to, String id) {
      log.add(
          "id=%s: advertiser=%s from=%s to=%s previous=%s"
              .formatted(
                  id, chain.advertiser, from, to, billing.getStatement(id).period().previous()));
      if (chain.lastId == null) {
        chains.add(chain);
        for (long advertiser = 0; advertiser < ADVERTISER_COUNT; advertiser++) {
          if (chain.advertiser == null || chain.advertiser == advertiser) {
            String zone =
                advertiser == 0 ? "UTC" : billing.catalog.get((int) advertiser - 1).timeZone();
            firstBilledMs.merge(
                advertiser,
                from.endsWith("Z")
                    ? Instant.parse(from).toEpochMilli()
                    : Zone.of(Objects.requireNonNull(zone)).getStartMs(LocalDate.parse(from)),
                Math::min);
          }
        }
      }
      chain.lastFrom = from;
      chain.to = to;
      chain.lastId = id;
    }

    private void expireEvents() throws Exception {
      int rawDay = Math.min(DAY_COUNT, rawFloorDay + random.nextInt(6));
      int rollupDay = Math.min(rawDay, rollupFloorDay + random.nextInt(2) * random.nextInt(6));
      UnbilledAmounts.Exposure exposure =
          billing.assessExpiry(formatFloor(rawDay), formatFloor(rollupDay));
      if (!decideDeletion(
          "expiry", "%s %s".formatted(formatFloor(rawDay), formatFloor(rollupDay)), exposure)) {
        return;
      }
      rawFloorDay = rawDay;
      rollupFloorDay = rollupDay;
      billing.setFloors(formatFloor(rawDay), formatFloor(rollupDay));
      if (!exposure.rows().isEmpty() || !exposure.obstacles().isEmpty()) {
        // The periods that reach across a floor can no longer be adjusted.
        discardedBeforeMs =
            Math.max(
                Math.max(discardedBeforeMs, billing.settings.get(RetentionSettings.RAW_FLOOR)),
                exposure.affectedUntil() == null
                    ? Long.MIN_VALUE
                    : exposure.affectedUntil().epochMs());
      }
      for (int index = 0; index < billing.charges.size(); index++) {
        if (billing.charges.get(index).timeMs()
                < billing.settings.get(RetentionSettings.ROLLUP_FLOOR)
            && !isInChain(index)) {
          exemptIndexes.add(index);
        }
      }
    }

    private void purgeAdvertiser() throws Exception {
      long advertiser = random.nextInt(ADVERTISER_COUNT);
      UnbilledAmounts.Exposure exposure = billing.assessPurge(advertiser);
      if (!decideDeletion("purge", Long.toString(advertiser), exposure)) {
        return;
      }
      billing.settings =
          RetentionSettings.addId(
              billing.settings, RetentionSettings.PURGED_ADVERTISERS, advertiser);
      exposure.rows().forEach(row -> exemptIndexes.add((int) row.campaign()));
      for (int index = 0; index < billing.charges.size(); index++) {
        if (billing.charges.get(index).advertiser() == advertiser && !isInChain(index)) {
          exemptIndexes.add(index);
        }
      }
    }

    /** Returns whether the deletion proceeds. Now and then, it has --discard-unbilled. */
    private boolean decideDeletion(String kind, String detail, UnbilledAmounts.Exposure exposure) {
      boolean isSafe = exposure.rows().isEmpty() && exposure.obstacles().isEmpty();
      // ChainOwnershipTest has an expiry despite this obstacle as an expected failure.
      boolean wouldBillTwice =
          hasDifferentStoredBounds
              && exposure.obstacles().stream()
                  .anyMatch(obstacle -> obstacle.detail().contains("overlapping chain"));
      boolean proceeds = isSafe || (random.nextInt(25) == 0 && !wouldBillTwice);
      recordOutcome(isSafe ? kind : kind + (proceeds ? " forced" : " refused"), detail);
      return proceeds;
    }

    /** Continues each chain to the next one for the same advertisers, or beyond every charge. */
    private void finishChains() throws Exception {
      log.add("Finishing the chains");
      for (int round = 0; round < FINAL_ROUND_COUNT; round++) {
        for (Chain chain : chains) {
          if (chain.advertiser != null
              && billing
                  .settings
                  .get(RetentionSettings.PURGED_ADVERTISERS)
                  .contains(chain.advertiser)) {
            continue;
          }
          String limit =
              chains.stream()
                  .filter(other -> Objects.equals(other.advertiser, chain.advertiser))
                  .map(other -> other.from)
                  .filter(from -> from.compareTo(chain.from) > 0)
                  .min(Comparator.naturalOrder())
                  .orElse(null);
          if (limit == null && round == FINAL_ROUND_COUNT - 1) {
            createStatement(chain, formatDay(10 * DAY_COUNT + round), false);
          } else if (limit == null) {
            // Another chain may have to continue first.
            tryStatement(chain, formatDay(10 * DAY_COUNT + round), false);
          } else {
            tryStatement(chain, limit, false);
          }
        }
      }
    }

    private void checkBilledCosts(boolean isFinished) throws Exception {
      List<Long> billedCosts = billing.listBilledCosts();
      for (int index = 0; index < billedCosts.size(); index++) {
        long billedCost = billedCosts.get(index) - duplicateCosts.getOrDefault(index, 0L);
        if (!isFinished && !costHistories.get(index).contains(billedCost)) {
          billedCost += computeDeferredCost(index);
        }
        assertThat(costHistories.get(index)).as("index=%d", index).contains(billedCost);
        if (isFinished && !isExempt(index)) {
          assertThat(billedCost)
              .as("index=%d", index)
              .isEqualTo(isInChain(index) ? billing.charges.get(index).costMicros() : 0);
        }
      }
    }

    /**
     * Returns the unbilled cost of a charge that replaced statements of both chains had billed or
     * that is in refundedIndexes, and else 0. The replacement can leave a part of it to the other
     * chain's next statement.
     */
    private long computeDeferredCost(int index) throws Exception {
      long replacedCount =
          chains.stream()
              .flatMap(chain -> Stream.ofNullable(chain.replacedStoredId))
              .filter(id -> billing.listBilledCosts(List.of(id)).get(index) != 0)
              .count();
      return replacedCount < 2 && !refundedIndexes.contains(index)
          ? 0
          : billing.assessPurge(billing.charges.get(index).advertiser()).rows().stream()
              .filter(row -> row.campaign() == index)
              .mapToLong(row -> row.costMicros().longValueExact())
              .sum();
    }

    private boolean isExempt(int index) {
      return exemptIndexes.contains(index)
          || billing.charges.get(index).timeMs() < discardedBeforeMs;
    }

    private boolean isInChain(int index) {
      Charge charge = billing.charges.get(index);
      return charge.timeMs() >= firstBilledMs.getOrDefault(charge.advertiser(), Long.MAX_VALUE);
    }

    /** Uses every second day, so that bounds have the same order in all zones. */
    private String drawBoundAfter(String bound) {
      return LocalDate.parse(bound.substring(0, 10)).plusDays(2L * random.nextInt(1, 3))
          + (random.nextInt(3) == 0 ? "T23:59:59Z" : "");
    }

    private void recordOutcome(String outcome, @Nullable String detail) {
      countsByOutcome.merge(outcome, 1, Integer::sum);
      log.add(outcome + " " + detail);
    }

    private static String formatDay(int day) {
      return FIRST_DAY.plusDays(day).toString();
    }

    private static String formatFloor(int day) {
      return day < 0 ? "" : formatDay(day);
    }
  }
}
