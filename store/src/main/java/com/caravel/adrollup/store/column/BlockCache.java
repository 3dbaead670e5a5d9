package com.caravel.adrollup.store.column;

import org.jspecify.annotations.Nullable;

/** The last block that one thread loaded for each column slot. Not thread-safe. */
public class BlockCache {
  /**
   * Tables of rows use the slots from 0, and the directories that locate them use those from here.
   */
  static final int FIRST_DIRECTORY_SLOT = 20;

  private static final int SLOT_COUNT = 24;

  private final @Nullable Block[] blocks = new Block[SLOT_COUNT];

  private int[] scratch = new int[0];

  /** Returns an array with room for one block's values. */
  final int[] getScratch() {
    if (scratch.length == 0) {
      scratch = new int[Block.ROW_COUNT];
    }
    return scratch;
  }

  final Block getBlock(int slot) {
    Block block = blocks[slot];
    if (block == null) {
      block = new Block();
      blocks[slot] = block;
    }
    return block;
  }
}
