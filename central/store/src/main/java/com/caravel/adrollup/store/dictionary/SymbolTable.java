package com.caravel.adrollup.store.dictionary;

import com.caravel.adrollup.model.ByteSlices;
import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.store.column.ByteOutput;
import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.LittleEndian;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Compresses short texts one at a time, by replacing up to 255 frequent substrings of up to 8 bytes
 * with one-byte codes. Code 255 precedes a literal byte. This is the method of Boncz, Neumann and
 * Leis, "FSST: Fast Random Access String Compression". A table without symbols leaves texts
 * unchanged. Immutable.
 *
 * <p>Format, little-endian: int32 CRC-32C of the rest; for each symbol an int64 of its bytes and an
 * int32 length.
 */
final class SymbolTable {
  static final SymbolTable EMPTY = new SymbolTable(List.of());

  /** {@link #decodeText} may overwrite this many bytes after the text. */
  static final int PADDING_BYTES = Long.BYTES;

  private static final int ESCAPE_CODE = 255;
  private static final int SYMBOL_BYTES = Long.BYTES + Integer.BYTES;
  private static final int TRAINING_ROUND_COUNT = 8;
  private static final int BUCKET_BITS = 12;

  private final long[] symbolBytes;
  private final int[] symbolLengths;

  /** Up to 8 bytes, the first of which is the lowest. */
  record Symbol(long bytes, int length) {
    static final Comparator<Symbol> ORDER =
        Comparator.comparingInt(Symbol::length).thenComparingLong(Symbol::bytes);
  }

  private SymbolTable(List<Symbol> symbols) {
    symbolBytes = symbols.stream().mapToLong(Symbol::bytes).toArray();
    symbolLengths = symbols.stream().mapToInt(Symbol::length).toArray();
  }

  /** Returns a table for texts like samples, or {@link #EMPTY} if none saves a tenth. */
  static SymbolTable trainTable(List<byte[]> samples) {
    int sampleBytes = samples.stream().mapToInt(sample -> sample.length).sum();
    // The candidates are a pair at each position, the previous symbols, and all single bytes.
    SymbolGains gains = new SymbolGains(sampleBytes + 2 * ESCAPE_CODE + 1);
    SymbolTable table = EMPTY;
    for (int round = 1; round <= TRAINING_ROUND_COUNT; round++) {
      table = table.improveTable(samples, gains, round < TRAINING_ROUND_COUNT);
    }
    ByteOutput codes = new ByteOutput();
    Encoder encoder = table.new Encoder();
    samples.forEach(sample -> encoder.encodeText(sample, 0, codes));
    return codes.getLength() < 0.9 * sampleBytes ? table : EMPTY;
  }

  static SymbolTable readTable(ByteSource source, long offset, int symbolCount) {
    byte[] bytes = new byte[Integer.BYTES + symbolCount * SYMBOL_BYTES];
    source.copyVerified(offset, bytes, bytes.length, "symbol table");
    List<Symbol> symbols = new ArrayList<>();
    for (int position = Integer.BYTES; position < bytes.length; position += SYMBOL_BYTES) {
      symbols.add(
          new Symbol(
              LittleEndian.getLong(bytes, position),
              LittleEndian.getInt(bytes, position + Long.BYTES)));
    }
    return new SymbolTable(symbols);
  }

  void writeTable(ByteSink file) throws IOException {
    ByteOutput symbols = new ByteOutput();
    for (int code = 0; code < getSymbolCount(); code++) {
      symbols.writeLong(symbolBytes[code]);
      symbols.writeInt(symbolLengths[code]);
    }
    ByteOutput output = new ByteOutput();
    output.writeInt(Checksums.computeChecksum(symbols.getBytes(), 0, symbols.getLength()));
    symbols.drainTo(output);
    output.drainTo(file);
  }

  int getSymbolCount() {
    return symbolBytes.length;
  }

  /**
   * Decodes codes[start, end) to target from targetStart, and returns the end of the result. It may
   * stop once that reaches requiredEnd.
   */
  int decodeText(
      byte[] codes, int start, int end, byte[] target, int targetStart, int requiredEnd) {
    if (getSymbolCount() == 0) {
      System.arraycopy(codes, start, target, targetStart, end - start);
      return targetStart + end - start;
    }
    int targetEnd = targetStart;
    for (int position = start; position < end && targetEnd < requiredEnd; ) {
      int code = Byte.toUnsignedInt(codes[position++]);
      if (code == ESCAPE_CODE) {
        target[targetEnd++] = codes[position++];
      } else {
        LittleEndian.setLong(target, targetEnd, symbolBytes[code]);
        targetEnd += symbolLengths[code];
      }
    }
    return targetEnd;
  }

  /**
   * Encodes samples, and returns a table of the symbols and literals that cover the most bytes.
   *
   * @param joinsSymbols whether pairs of adjacent symbols compete too
   */
  private SymbolTable improveTable(List<byte[]> samples, SymbolGains gains, boolean joinsSymbols) {
    Encoder encoder = new Encoder();

    for (byte[] text : samples) {
      for (int start = 0, previousLength = 0; start < text.length; start += previousLength) {
        int code = encoder.findLongestSymbol(text, start);
        int length = code == ESCAPE_CODE ? 1 : symbolLengths[code];
        gains.addGain(truncateWord(ByteSlices.readPaddedWord(text, start), length), length, length);
        // A byte without a symbol takes two, so single bytes get an advantage.
        gains.addGain(Byte.toUnsignedLong(text[start]), 1, length == 1 ? 4 : 1);
        if (joinsSymbols && previousLength > 0 && previousLength < Long.BYTES) {
          int joinedLength = Math.min(Long.BYTES, previousLength + length);
          gains.addGain(
              truncateWord(ByteSlices.readPaddedWord(text, start - previousLength), joinedLength),
              joinedLength,
              joinedLength);
        }
        previousLength = length;
      }
    }
    return new SymbolTable(gains.takeBest(ESCAPE_CODE));
  }

  private static long truncateWord(long word, int byteCount) {
    return word & (-1L >>> -(Byte.SIZE * byteCount));
  }

  /** An index of the symbols by their first bytes. Immutable. */
  final class Encoder {
    private final byte[] codesBySingleByte = new byte[1 << Byte.SIZE];

    /** For any two bytes, the longest symbol of up to two that they start with. */
    private final byte[] codesByPair = new byte[1 << Character.SIZE];

    /** The chains of longer symbols whose first three bytes have one hash, longest first. */
    private final int[] firstCodesByBucket = new int[1 << BUCKET_BITS];

    private final int[] nextCodes = new int[getSymbolCount()];

    Encoder() {
      Arrays.fill(codesBySingleByte, (byte) ESCAPE_CODE);
      Arrays.fill(firstCodesByBucket, ESCAPE_CODE);
      // The symbols ascend by length.
      int code = 0;
      for (; code < getSymbolCount() && symbolLengths[code] == 1; code++) {
        codesBySingleByte[(int) symbolBytes[code]] = (byte) code;
      }
      for (int start = 0; start < codesByPair.length; start += codesBySingleByte.length) {
        System.arraycopy(codesBySingleByte, 0, codesByPair, start, codesBySingleByte.length);
      }
      for (; code < getSymbolCount(); code++) {
        if (symbolLengths[code] == 2) {
          codesByPair[(int) symbolBytes[code]] = (byte) code;
        } else {
          nextCodes[code] = firstCodesByBucket[getBucket(symbolBytes[code])];
          firstCodesByBucket[getBucket(symbolBytes[code])] = code;
        }
      }
    }

    /** Appends the codes of the bytes of text from start. */
    void encodeText(byte[] text, int start, ByteOutput target) {
      byte[] codes = target.reserveBytes(2 * (text.length - start));
      int end = target.getLength();
      if (getSymbolCount() == 0) {
        System.arraycopy(text, start, codes, end, text.length - start);
        target.setLength(end + text.length - start);
        return;
      }
      for (int position = start; position < text.length; ) {
        int code = findLongestSymbol(text, position);
        codes[end++] = (byte) code;
        if (code == ESCAPE_CODE) {
          codes[end++] = text[position++];
        } else {
          position += symbolLengths[code];
        }
      }
      target.setLength(end);
    }

    private int findLongestSymbol(byte[] text, int start) {
      long word = ByteSlices.readPaddedWord(text, start);
      for (int code = firstCodesByBucket[getBucket(word)];
          code != ESCAPE_CODE;
          code = nextCodes[code]) {
        if (truncateWord(word, symbolLengths[code]) == symbolBytes[code]
            && symbolLengths[code] <= text.length - start) {
          return code;
        }
      }
      return Byte.toUnsignedInt(
          text.length - start > 1 ? codesByPair[(char) word] : codesBySingleByte[(int) word]);
    }

    private static int getBucket(long word) {
      return (((int) word & 0xFFFFFF) * 0x9E3779B9) >>> (Integer.SIZE - BUCKET_BITS);
    }
  }
}
