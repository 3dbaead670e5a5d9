package com.caravel.adrollup.serving.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.caravel.adrollup.serving.routing.SealChoice.Seals;
import com.caravel.adrollup.store.RowDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Checks the choice between the present and the previous seal of each target. */
class SealChoiceTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void findsAnyMixOfSeals() {
    for (int targetCount = 1; targetCount <= 24; targetCount++) {
      List<Seals> targets = new ArrayList<>();
      BitSet expectedTargets = new BitSet();
      RowDigest sum = RowDigest.EMPTY;
      for (int index = 0; index < targetCount; index++) {
        RowDigest present = createDigest();
        RowDigest previous = createDigest();
        boolean isReverted = random.nextBoolean();
        boolean hasBoth = random.nextInt(4) > 0;
        expectedTargets.set(index, isReverted);
        sum = sum.plus(isReverted ? previous : present);
        targets.add(
            new Seals(
                hasBoth || !isReverted ? present : null, hasBoth || isReverted ? previous : null));
      }

      assertThat(SealChoice.findRevertedTargets(targets, sum)).contains(expectedTargets);
      assertThat(SealChoice.findRevertedTargets(targets, sum.plus(createDigest()))).isEmpty();
    }
  }

  @Test
  void findsNothingIfATargetConfirmsNoSeal() {
    RowDigest digest = createDigest();
    List<Seals> targets = List.of(new Seals(digest, null), new Seals(null, null));

    assertThat(SealChoice.findRevertedTargets(targets, digest)).isEmpty();
  }

  private RowDigest createDigest() {
    return new RowDigest(random.nextInt(1_000), random.nextLong());
  }
}
