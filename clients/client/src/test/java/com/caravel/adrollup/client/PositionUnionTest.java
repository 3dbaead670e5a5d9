package com.caravel.adrollup.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PositionUnionTest {
  @Test
  void keepsOnlyTheEntriesThatNoOtherIncludes() {
    PositionUnion union = new PositionUnion();
    assertThat(union.addPosition("").getPosition()).isEqualTo("log1:");
    union.addPosition("log1:a:0:3").addPosition("log1:a:4:5,log1:b:0:1").addPosition("log1:");
    union.addPosition("log1:a:8:9").addPosition("log1:a:0:7").addPosition("log1:a:0:6");
    assertThat(union.addPosition("log2:x").getPosition())
        .isEqualTo("log1:a:0:7,log1:a:8:9,log1:b:0:1,log2:x");
  }
}
