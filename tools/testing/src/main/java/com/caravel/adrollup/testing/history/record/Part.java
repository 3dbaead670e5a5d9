package com.caravel.adrollup.testing.history.record;

import java.util.stream.IntStream;

/** One variant of the slices of block whose bits are set in sliceMask. */
public record Part(Block block, Variant variant, int sliceMask) {
  public static final int ALL_SLICES = (1 << Block.SLICE_COUNT) - 1;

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
