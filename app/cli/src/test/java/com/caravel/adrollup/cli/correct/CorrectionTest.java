package com.caravel.adrollup.cli.correct;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Event;
import com.caravel.adrollup.model.event.EventType;
import com.caravel.adrollup.model.event.Measure;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The merges in which the command's own body wins its revision, or is superseded. */
class CorrectionTest {
  private static final Event BASE = createBody(0, 100, 10);
  private static final Event OWN = createBody(1, 100, 50);
  private static final Event OTHER = createBody(1, 900, 10);
  private static final Correction REVENUE = new Correction(BASE, OWN, Set.of("revenue_micros"));

  @Test
  void winnerRestoresOnlyFieldsThatItDoesNotSet() {
    List<Event> bodies = List.of(OWN, OTHER, BASE);

    assertThat(REVENUE.mergeBodies(bodies)).isEqualTo(createBody(1, 900, 50));
    assertThat(Correction.fromRow(BASE, OWN).mergeBodies(bodies)).isEqualTo(OWN);
  }

  @Test
  void winnerRestoresAChangeThatItsSuccessorLacks() {
    assertThat(REVENUE.mergeBodies(List.of(voidBody(createBody(2, 100, 50)), OWN, OTHER, BASE)))
        .isEqualTo(voidBody(createBody(2, 900, 50)));
  }

  @Test
  void winningVoidDoesNotRestoreAPriceThatWasSetBack() {
    Event ownVoid = voidBody(createBody(1, 100, 10));

    assertThat(
            new Correction(BASE, ownVoid, Set.of())
                .mergeBodies(List.of(createBody(2, 100, 10), ownVoid, OTHER, BASE)))
        .isEqualTo(voidBody(createBody(2, 100, 10)));
  }

  @Test
  void changeThatWasUndoneAfterAMergeStaysUndone() {
    Event merged = createBody(2, 900, 50);
    for (Event current : List.of(createBody(3, 100, 50), createBody(3, 900, 10))) {
      assertThat(REVENUE.mergeBodies(List.of(current, merged, OWN, OTHER, BASE)))
          .isEqualTo(current);
      assertThat(REVENUE.mergeBodies(List.of(current, merged, OTHER, OWN, BASE)))
          .isEqualTo(current);
    }
  }

  @Test
  void replacedRowKeepsAConcurrentVoid() {
    Event otherVoid = voidBody(createBody(1, 100, 10));

    assertThat(Correction.fromRow(BASE, OWN).mergeBodies(List.of(otherVoid, OWN, BASE)))
        .isEqualTo(voidBody(OWN));
  }

  @Test
  void winnerDoesNotRestoreAPriceThatARevisionWithItsValuesHasUndone() {
    Event current = createBody(2, 100, 50);

    assertThat(REVENUE.mergeBodies(List.of(current, OWN, OTHER, BASE))).isEqualTo(current);
  }

  @Test
  void winnerMergesNothingIfItsSuccessorMayHaveSetTheDisplacedField() {
    Event current = createBody(2, 100, 50).toBuilder().setCampaign(5).build();

    assertThat(REVENUE.mergeBodies(List.of(current, OWN, OTHER, BASE))).isNull();
    Event twoChanges = OTHER.toBuilder().setCampaign(5).build();
    assertThat(REVENUE.mergeBodies(List.of(createBody(2, 100, 50), OWN, twoChanges, BASE)))
        .isNull();
  }

  @Test
  void restorationDoesNotOverwriteACompetingRevision() {
    UnconfirmedCorrection restoring =
        new UnconfirmedCorrection(REVENUE, null).checkBodies(List.of(OWN, OTHER, BASE)).next();
    Event restoration = createBody(2, 900, 50);
    assertThat(restoring.getBody()).isEqualTo(restoration);

    for (long costMicros : List.of(100L, 300L)) {
      Event competing = createBody(2, costMicros, 50);
      assertThat(restoring.checkBodies(List.of(competing, restoration, OWN, OTHER, BASE)))
          .isEqualTo(new UnconfirmedCorrection.Outcome(true, null));

      UnconfirmedCorrection next =
          restoring.checkBodies(List.of(restoration, competing, OWN, OTHER, BASE)).next();
      assertThat(next.getBody()).isEqualTo(createBody(3, costMicros, 50));
      assertThat(
              next.checkBodies(List.of(next.getBody(), restoration, competing, OWN, OTHER, BASE)))
          .isEqualTo(new UnconfirmedCorrection.Outcome(true, null));
    }
  }

  @Test
  void storedPriceIsSavedAgainOnlyIfAMergeMayOverwriteIt() {
    UnconfirmedCorrection unchanged =
        new UnconfirmedCorrection(new Correction(OWN, OWN, Set.of("cost_micros")), null);

    assertThat(unchanged.checkBodies(List.of(OWN, BASE)))
        .isEqualTo(new UnconfirmedCorrection.Outcome(true, null));
    assertThat(unchanged.checkBodies(List.of(OWN, OTHER, BASE)).next().getBody())
        .isEqualTo(createBody(2, 100, 50));
    assertThat(unchanged.checkBodies(List.of(createBody(2, 900, 50), OWN, OTHER, BASE)))
        .isEqualTo(new UnconfirmedCorrection.Outcome(false, null));
  }

  @Test
  void mergeTreatsEachDeclaredFieldOnItsOwn() {
    Dimension deal =
        Dimension.ofDeclared("deal_id", DimensionGroup.ofIndex(DimensionGroup.COUNT), false);
    Measure fee = Measure.ofAmount(2);
    Measure tax = Measure.ofAmount(3);
    Event base =
        BASE.toBuilder()
            .setDeclaredValue(deal, "d1")
            .setDeclaredAmount(fee, 5)
            .setDeclaredAmount(tax, 6)
            .build();
    Event own = base.toBuilder().setRevision(1).setDeclaredAmount(fee, 0).build();
    Event other =
        base.toBuilder()
            .setRevision(1)
            .setDeclaredValue(deal, "")
            .setDeclaredAmount(tax, 7)
            .build();
    Correction correction = new Correction(base, own, Set.of(EventValues.getAmountName(fee)));
    Event merged = other.toBuilder().setDeclaredAmount(fee, 0).build();

    assertThat(correction.mergeBodies(List.of(own, other, base))).isEqualTo(merged);
    assertThat(correction.mergeBodies(List.of(other, own, base))).isEqualTo(merged);
  }

  private static Event voidBody(Event body) {
    return body.toBuilder().setVoid(true).build();
  }

  private static Event createBody(int revision, long costMicros, long revenueMicros) {
    return Event.builder("a", 1_772_359_200_000L, EventType.CLICK, 1)
        .setRevision(revision)
        .setCostMicros(costMicros)
        .setRevenueMicros(revenueMicros)
        .build();
  }
}
