package com.caravel.adrollup.testing.simulation.billing;

import com.caravel.adrollup.billing.Statement;
import com.caravel.adrollup.billing.StatementRow;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.testing.simulation.check.History;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation;
import com.caravel.adrollup.testing.simulation.check.InvariantViolation.Invariant;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws events, and checks that statements bill each acknowledged one once, at its last amount.
 * Every event has its own campaign, so a statement's rows show which events it bills.
 */
final class BillingModel {
  /** It has events only at the start of the range, so a short chain bills them all. */
  static final long PURGEABLE_ADVERTISER = 99;

  /** The events that faults send have lower ones. */
  private static final int FIRST_CAMPAIGN = 100;

  private static final long FIRST_VOIDED_CAMPAIGN = 1_000_000;
  private static final int MAX_BATCH_EVENTS = 4;
  private static final long MAX_COST_MICROS = 1L << 40;

  private final RandomGenerator random;
  private final TimeRange range;

  /** All revisions of each event in order, by campaign. */
  private final List<List<Event>> revisionsByCampaign = new ArrayList<>();

  /** The campaigns whose open void precedes their only event. */
  private final Set<Long> voidedCampaigns = new HashSet<>();

  BillingModel(RandomGenerator random, TimeRange range) {
    this.random = random;
    this.range = range;
  }

  /** Returns new events, repeats, price corrections and voids, at any time of the range. */
  List<Event> drawBatch() {
    return IntStream.rangeClosed(0, random.nextInt(MAX_BATCH_EVENTS))
        .mapToObj(_ -> drawEvent())
        .toList();
  }

  Event drawPurgeableEvent() {
    return addEvent(range.fromMs(), range.fromMs() + 3_600_000, PURGEABLE_ADVERTISER);
  }

  /** Returns an event from minTimeMs on that no statement may ever bill. It is in no batch. */
  Event reserveEvent(long minTimeMs) {
    long campaign = FIRST_VOIDED_CAMPAIGN + voidedCampaigns.size();
    voidedCampaigns.add(campaign);
    return createEvent(campaign, random.nextLong(minTimeMs, minTimeMs + 3_600_000), 1);
  }

  /** Throws unless statements, a chain that covers the range, bill each event as history has it. */
  void checkStatements(List<Statement> statements, History history) {
    Map<Long, List<BigInteger>> billedByCampaign = new HashMap<>();
    for (Statement statement : statements) {
      for (StatementRow row :
          Stream.concat(statement.rows().stream(), statement.adjustments().stream()).toList()) {
        if (voidedCampaigns.contains(row.campaign()) && row.clicks().signum() != 0) {
          throw new InvariantViolation(
              Invariant.BILLING, "A statement bills an event of an open void: " + row);
        }
        billedByCampaign.merge(
            row.campaign(),
            List.of(row.clicks(), row.costMicros()),
            (left, right) ->
                List.of(
                    left.getFirst().add(right.getFirst()), left.getLast().add(right.getLast())));
      }
    }
    Map<Long, Integer> acknowledgedRevisions = new HashMap<>();
    history.getSavedBatches().stream()
        .flatMap(batch -> batch.events().stream())
        .forEach(
            event -> acknowledgedRevisions.merge(event.campaign(), event.revision(), Math::max));
    for (List<Event> revisions : revisionsByCampaign) {
      long campaign = revisions.getFirst().campaign();
      Integer acknowledged = acknowledgedRevisions.get(campaign);
      // A revision that was refused as expired may have been saved by an earlier attempt.
      List<List<BigInteger>> expected =
          new ArrayList<>(
              revisions.stream()
                  .skip(acknowledged == null ? 0 : acknowledged)
                  .map(BillingModel::computeSums)
                  .toList());
      List<BigInteger> nothing = List.of(BigInteger.ZERO, BigInteger.ZERO);
      if (acknowledged == null) {
        expected.add(nothing);
      }
      List<BigInteger> billed = billedByCampaign.getOrDefault(campaign, nothing);
      if (!expected.contains(billed)) {
        throw new InvariantViolation(
            Invariant.BILLING,
            "The statements bill clicks and cost_micros=%s, expected one of %s, for %s"
                .formatted(billed, expected, revisions.getLast()));
      }
    }
  }

  private Event drawEvent() {
    if (revisionsByCampaign.isEmpty() || random.nextInt(3) > 0) {
      return addEvent(range.fromMs(), range.toMs(), 0);
    }
    List<Event> revisions = revisionsByCampaign.get(random.nextInt(revisionsByCampaign.size()));
    if (random.nextBoolean()) {
      revisions.add(
          revisions.getLast().toBuilder()
              .setRevision(revisions.size())
              .setVoid(random.nextBoolean())
              .setCostMicros(random.nextLong(1, MAX_COST_MICROS))
              .build());
    }
    return revisions.getLast();
  }

  /** The advertiser 0 stands for a random one. */
  private Event addEvent(long fromMs, long toMs, long advertiser) {
    Event event =
        createEvent(
            FIRST_CAMPAIGN + revisionsByCampaign.size(),
            random.nextLong(fromMs, toMs),
            advertiser == 0 ? random.nextInt(1, 4) : advertiser);
    revisionsByCampaign.add(new ArrayList<>(List.of(event)));
    return event;
  }

  private Event createEvent(long campaign, long timeMs, long advertiser) {
    return Event.builder("billed-" + campaign, timeMs, EventType.CLICK, advertiser)
        .setCampaign(campaign)
        .setPlacement("billed-" + campaign)
        .setCostMicros(random.nextLong(1, MAX_COST_MICROS))
        .build();
  }

  private static List<BigInteger> computeSums(Event event) {
    return event.isVoid()
        ? List.of(BigInteger.ZERO, BigInteger.ZERO)
        : List.of(BigInteger.ONE, BigInteger.valueOf(event.costMicros()));
  }
}
