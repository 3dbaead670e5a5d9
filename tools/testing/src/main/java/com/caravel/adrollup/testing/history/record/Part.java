package com.caravel.adrollup.testing.history.record;

import java.util.Random;
import java.util.stream.IntStream;

/** One variant of the slices of block whose bits are set in sliceMask. */
public record Part(Block block, Variant variant, int sliceMask) {
  public static final int ALL_SLICES = (1 << Block.SLICE_COUNT) - 1;

  /** Returns a random variant of random slices of block. */
  public static Part drawVariant(Block block, Random random) {
    return new Part(
        block, Variant.ALL.get(random.nextInt(Variant.ALL.size())), 1 + random.nextInt(ALL_SLICES));
  }

  public int[] getSlices() {
    return IntStream.range(0, Block.SLICE_COUNT)
        .filter(slice -> (sliceMask & (1 << slice)) != 0)
        .toArray();
  }

  public int getEventCount() {
    return Integer.bitCount(sliceMask) * block.sliceSize();
  }

  /** Returns the slices of this part that are also in mask. */
  public Part selectSlices(int mask) {
    return new Part(block, variant, sliceMask & mask);
  }
}
