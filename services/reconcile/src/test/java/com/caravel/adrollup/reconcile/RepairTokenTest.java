package com.caravel.adrollup.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RepairTokenTest {
  private final RepairToken token = new RepairToken(7);

  @Test
  void differsWhileTheResultOfAFoldIsUnknown() {
    long before = token.readValue();
    token.startFold();
    long first = token.readValue();
    long second = token.readValue();
    token.finishFold(/* hasChangedRows= */ true);

    assertThat(new long[] {before, first, second, token.readValue()}).doesNotHaveDuplicates();
  }

  @Test
  void isNotChangedByAFoldThatAddsNoRow() {
    long before = token.readValue();
    token.startFold();
    token.finishFold(/* hasChangedRows= */ false);

    assertThat(token.readValue()).isEqualTo(before);
  }
}
