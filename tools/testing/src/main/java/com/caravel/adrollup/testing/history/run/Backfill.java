package com.caravel.adrollup.testing.history.run;

import com.caravel.adrollup.testing.history.record.Block;
import com.caravel.adrollup.testing.history.record.Part;
import com.caravel.adrollup.testing.history.record.Variant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntSupplier;

/**
 * Creates the writes of closed days. The backfilled days take turns, so each is sealed before its
 * next new events and corrections arrive. For one thread.
 */
final class Backfill {
  private static final long TURN_NANOS = ClosedDays.FLUSH_INTERVAL.multipliedBy(10).toNanos();

  private final ClosedDays days;
  private final Random random;
  private final Map<Integer, List<Block>> blocksByDay = new HashMap<>();
  private final List<Block> blocks = new ArrayList<>();
  private int turnCount;
  private long turnStartNanos;

  Backfill(ClosedDays days, long seed) {
    this.days = days;
    this.random = new Random(seed);
  }

  /** Returns at least eventCount original events of the constant days. */
  List<Part> createConstantDays(int eventCount, IntSupplier blockIds) {
    List<Part> parts = new ArrayList<>();
    while ((long) parts.size() * Block.MAX_SLICE_SIZE * Block.SLICE_COUNT < eventCount) {
      int dayIndex = ClosedDays.CONSTANT_DAYS.get(parts.size() % ClosedDays.CONSTANT_DAYS.size());
      Block block = days.createBlock(blockIds.getAsInt(), dayIndex, Block.MAX_SLICE_SIZE, random);
      parts.add(new Part(block, Variant.ORIGINAL, Part.ALL_SLICES));
    }
    return parts;
  }

  /** Returns a new block and a void for each day that has had a turn. */
  List<Part> createAdjustments(IntSupplier blockIds) {
    List<Part> parts = new ArrayList<>();
    blocksByDay.forEach(
        (dayIndex, dayBlocks) -> {
          Block block =
              days.createBlock(blockIds.getAsInt(), dayIndex, Block.MAX_SLICE_SIZE, random);
          parts.add(new Part(block, Variant.ORIGINAL, Part.ALL_SLICES));
          parts.add(new Part(dayBlocks.getFirst(), Variant.VOID, Part.ALL_SLICES));
        });
    return parts;
  }

  /** Returns a new block of the day whose turn it is, and at times a variant of an earlier one. */
  List<Part> createParts(int blockId, int sliceSize) {
    List<Part> parts = new ArrayList<>();
    if (blocks.isEmpty()) {
      turnStartNanos = System.nanoTime();
    } else if (System.nanoTime() - turnStartNanos > TURN_NANOS) {
      turnStartNanos = System.nanoTime();
      turnCount++;
      // One slice of any day is too little to postpone its sealing, and so can race with it.
      parts.add(new Part(blocks.get(random.nextInt(blocks.size())), Variant.REVISION, 1));
    }
    int dayIndex = ClosedDays.BACKFILLED_DAYS.get(turnCount % ClosedDays.BACKFILLED_DAYS.size());
    Block block = days.createBlock(blockId, dayIndex, sliceSize, random);
    List<Block> dayBlocks = blocksByDay.computeIfAbsent(dayIndex, _ -> new ArrayList<>());
    dayBlocks.add(block);
    blocks.add(block);
    parts.add(new Part(block, Variant.ORIGINAL, Part.ALL_SLICES));
    if (random.nextInt(3) == 0) {
      parts.add(Part.drawVariant(dayBlocks.get(random.nextInt(dayBlocks.size())), random));
    }
    return parts;
  }
}
