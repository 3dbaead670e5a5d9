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

  JsonKey(String name, @Nullable EventField field) {
    this.field = field;
    byte[] quotedName = Json.toBytes(name);
    byte[] words = Arrays.copyOf(quotedName, MAX_MATCHED_BYTES);
    length = quotedName.length;
    firstWord = ByteSlices.readWord(words, 0);
    secondWord = ByteSlices.readWord(words, Long.BYTES);
    lastWordMask = -1L >>> (Math.floorMod(-length, Long.BYTES) * Byte.SIZE);
  }

  /** Consumes this key's name if it is short, and next in reader in its usual spelling. */
  boolean tryReadName(Utf8JsonReader reader) {
    return length <= Long.BYTES
        ? reader.tryReadNextFieldNameToken0(firstWord, lastWordMask, length)
        : length <= MAX_MATCHED_BYTES
            && reader.tryReadNextFieldNameToken8(firstWord, secondWord, lastWordMask, length);
  }
}
