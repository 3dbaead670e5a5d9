package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.store.dictionary.SymbolTable.Symbol;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Sums the gains of a {@link SymbolTable}'s candidates. Random texts have over 100,000 of them in
 * each round of training, so they are in primitive arrays. Not thread-safe.
 */
final class SymbolGains {
  private static final int MAX_COUNTED_GAIN = 4_095;

  private final int slotBits;
  private final long[] symbolBytes;
  private final byte[] lengths;
  private final int[] gains;

  SymbolGains(int maxSymbolCount) {
    slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(maxSymbolCount + maxSymbolCount / 4 + 1);
    symbolBytes = new long[1 << slotBits];
    lengths = new byte[symbolBytes.length];
    gains = new int[symbolBytes.length];
  }

  /** Adds a positive gain to the symbol of length bytes. */
  void addGain(long bytes, int length, int gain) {
    int slot = (int) (((bytes + length) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - slotBits));
    while (gains[slot] > 0 && (symbolBytes[slot] != bytes || lengths[slot] != length)) {
      slot = (slot + 1) & (gains.length - 1);
    }
    symbolBytes[slot] = bytes;
    lengths[slot] = (byte) length;
    gains[slot] += gain;
  }

  /** Returns the count symbols with the highest gains, in {@link Symbol#ORDER}, and forgets all. */
  List<Symbol> takeBest(int count) {
    Comparator<Integer> worstFirst =
        Comparator.<Integer>comparingInt(slot -> gains[slot])
            .thenComparing(this::getSymbol, Symbol.ORDER.reversed());
    PriorityQueue<Integer> best = new PriorityQueue<>(worstFirst);
    int minGain = findMinGain(count);
    for (int slot = 0; slot < gains.length; slot++) {
      if (gains[slot] >= minGain) {
        best.add(slot);
        if (best.size() > count) {
          minGain = gains[best.remove()];
        }
      }
    }
    Arrays.fill(gains, 0);
    return best.stream().map(this::getSymbol).sorted(Symbol.ORDER).toList();
  }

  /** Returns a gain that at least count symbols reach, or 1. Most candidates have less. */
  private int findMinGain(int count) {
    int[] countsByGain = new int[MAX_COUNTED_GAIN + 1];
    for (int gain : gains) {
      countsByGain[Math.min(gain, MAX_COUNTED_GAIN)]++;
    }
    int minGain = MAX_COUNTED_GAIN;
    for (int total = countsByGain[minGain]; total < count && minGain > 1; ) {
      total += countsByGain[--minGain];
    }
    return minGain;
  }

  private Symbol getSymbol(int slot) {
    return new Symbol(symbolBytes[slot], lengths[slot]);
  }
}
