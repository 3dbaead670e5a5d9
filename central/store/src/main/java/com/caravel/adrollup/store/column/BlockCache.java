package com.caravel.adrollup.store.column;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The last block that one thread loaded for each column slot. Not thread-safe. */
public class BlockCache {
  /**
   * Tables of rows use the slots from 0, and the directories that locate them use those from here.
   */
  static final int FIRST_DIRECTORY_SLOT =
      20 + DimensionGroup.MAX_DECLARED_COUNT + Measure.MAX_DECLARED_AMOUNT_COUNT;

  private static final int SLOT_COUNT = FIRST_DIRECTORY_SLOT + 4;

  private final int maxFileCount;
  private final @Nullable Block[] sharedBlocks = new Block[SLOT_COUNT];
  private final Map<ByteSource, @Nullable Block[]> blocksByFile = new HashMap<>();
  private @Nullable ByteSource lastSource;
  private @Nullable Block[] blocks = sharedBlocks;
  private int[] scratch = new int[0];

  public BlockCache() {
    this(0);
  }

  /** Creates a cache in which the first maxFileCount files do not evict each other's blocks. */
  public BlockCache(int maxFileCount) {
    this.maxFileCount = maxFileCount;
  }

  /** Returns an array with room for one block's values. */
  final int[] getScratch() {
    if (scratch.length == 0) {
      scratch = new int[Block.ROW_COUNT];
    }
    return scratch;
  }

  final Block getBlock(ByteSource source, int slot) {
    if (maxFileCount > 0 && source != lastSource) {
      selectSource(source);
    }
    Block block = blocks[slot];
    if (block == null) {
      block = new Block();
      blocks[slot] = block;
    }
    return block;
  }

  private void selectSource(ByteSource source) {
    if (blocksByFile.size() < maxFileCount && source.isMapped()) {
      blocksByFile.computeIfAbsent(source, _ -> new Block[SLOT_COUNT]);
    }
    blocks = blocksByFile.getOrDefault(source, sharedBlocks);
    lastSource = source;
  }
}
