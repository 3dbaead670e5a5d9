package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.ByteSlices;
import com.caravel.adrollup.model.Json;
import java.util.Arrays;
import org.apache.fory.json.reader.Utf8JsonReader;
import org.jspecify.annotations.Nullable;

/** An accepted key of a JSON event, which can be matched without decoding it. */
final class JsonKey {
  private static final int MAX_MATCHED_BYTES = 2 * Long.BYTES;

  /** Null if the key is ignored. */
  final @Nullable EventField field;

  /** The key that followed this one most recently. */
  @Nullable JsonKey successor;

  // The quoted name as little-endian words, and the mask of its bytes in the last of them.
  private final int length;
  private final long firstWord;
  private final long secondWord;
  private final long lastWordMask;

  // The text that last stood between a comma or brace and this key's value, as masked words.
  private int prefixLength = Integer.MAX_VALUE;
  private long prefixWord0;
  private long prefixWord1;
  private long prefixMask0;
  private long prefixMask1;

  /** The prefix's bytes after its two words, or null if it has none. */
  private byte @Nullable [] prefixTail;

  JsonKey(String name, @Nullable EventField field) {
    this.field = field;
    byte[] quotedName = Json.toBytes(name);
    byte[] words = Arrays.copyOf(quotedName, MAX_MATCHED_BYTES);
    length = quotedName.length;
    firstWord = ByteSlices.readWord(words, 0);
    secondWord = ByteSlices.readWord(words, Long.BYTES);
    lastWordMask = -1L >>> (Math.floorMod(-length, Long.BYTES) * Byte.SIZE);
  }

  /** Stores bytes[start, end) as the prefix. The array must have two words from start on. */
  void setPrefix(byte[] bytes, int start, int end) {
    prefixLength = end - start;
    prefixMask0 = ByteSlices.getWordMask(prefixLength);
    prefixMask1 = ByteSlices.getWordMask(prefixLength - Long.BYTES);
    prefixWord0 = ByteSlices.readWord(bytes, start) & prefixMask0;
    prefixWord1 = ByteSlices.readWord(bytes, start + Long.BYTES) & prefixMask1;
    prefixTail =
        prefixLength > MAX_MATCHED_BYTES
            ? Arrays.copyOfRange(bytes, start + MAX_MATCHED_BYTES, end)
            : null;
  }

  int getPrefixLength() {
    return prefixLength;
  }

  /** Returns whether bytes[start, end) has the prefix and at least one more byte. */
  boolean matchesPrefix(byte[] bytes, int start, int end) {
    if (prefixLength >= end - start
        || (((ByteSlices.readWord(bytes, start) & prefixMask0) ^ prefixWord0)
                | ((ByteSlices.readWord(bytes, start + Long.BYTES) & prefixMask1) ^ prefixWord1))
            != 0) {
      return false;
    }
    byte[] tail = prefixTail;
    for (int index = 0; tail != null && index < tail.length; index++) {
      if (bytes[start + MAX_MATCHED_BYTES + index] != tail[index]) {
        return false;
      }
    }
    return true;
  }

  /** Consumes this key's name if it is short, and next in reader in its usual spelling. */
  boolean tryReadName(Utf8JsonReader reader) {
    return length <= Long.BYTES
        ? reader.tryReadNextFieldNameToken0(firstWord, lastWordMask, length)
        : length <= MAX_MATCHED_BYTES
            && reader.tryReadNextFieldNameToken8(firstWord, secondWord, lastWordMask, length);
  }
}
