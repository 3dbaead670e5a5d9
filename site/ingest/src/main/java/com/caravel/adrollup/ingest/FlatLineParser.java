package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.caravel.adrollup.ingest.EventField.Kind;
import com.caravel.adrollup.model.ByteSlices;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The fast path for an NDJSON line whose values are strings without escapes, 64-bit integers,
 * booleans or null (journal/flat-line-parser.md). Not thread-safe.
 *
 * <p>It only tokenizes: {@link EventRecord} validates each value, as for every format. It never
 * rejects a line, but leaves any other syntax and every error to {@link JsonEventParser}. Each key
 * predicts its successor, and remembers the text between the preceding comma and its value, so a
 * key in the usual order costs one comparison.
 */
final class FlatLineParser {
  /** The result for a line that needs the general parser. */
  static final int UNSUPPORTED = -1;

  private static final long ZERO_DIGITS = 0x3030303030303030L;
  private static final long NULL_TEXT = toWord("null");
  private static final long TRUE_TEXT = toWord("true");
  private static final long FALSE_TEXT = toWord("false");
  private static final long[] POWERS_OF_TEN = {
    1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000
  };
  private static final int TYPE_CACHE_SIZE = 16;

  private final JsonEventParser keys;
  private final EventRecord event;

  // The types that the current input has named, by a hash of their first 8 bytes.
  private final long[] typeHeadWords = new long[TYPE_CACHE_SIZE];
  private final long[] typeTailWords = new long[TYPE_CACHE_SIZE];
  private final long[] typeCodes = new long[TYPE_CACHE_SIZE];

  private boolean isEnabled;

  FlatLineParser(JsonEventParser keys, EventRecord event) {
    this.keys = keys;
    this.event = event;
  }

  /** Prepares for another input, whose options may give a type's name another meaning. */
  void configure(ReadOptions options) {
    // Whether a long integer can match null_text depends on the general parser's state.
    isEnabled = options.nullText() == null;
    Arrays.fill(typeHeadWords, 0);
  }

  /**
   * Copies the object at bytes[start] to the record, and returns the offset after the whitespace
   * that follows it in its line, which is at most end. After {@link #UNSUPPORTED}, the record may
   * hold some fields. The array must have {@link Utf8Buffer#PADDING_BYTES} after end.
   */
  int parseObject(byte[] bytes, int start, int end) {
    if (!isEnabled || start == end || bytes[start] != '{') {
      return UNSUPPORTED;
    }
    JsonKey key = keys.getObjectStart();
    int position = start;
    do {
      position++;
      JsonKey successor = key.successor;
      if (successor == null || !successor.matchesPrefix(bytes, position, end)) {
        successor = learnKey(bytes, position, end);
        if (successor == null) {
          return UNSUPPORTED;
        }
        key.successor = successor;
      }
      key = successor;
      position += key.getPrefixLength();
      if (position < end && bytes[position] <= ' ') {
        position = skipBlanks(bytes, position, end);
      }
      if (position >= end) {
        return UNSUPPORTED;
      }
      position =
          bytes[position] == '"'
              ? parseString(key.field, bytes, position + 1, end)
              : parseLiteral(key.field, bytes, position, end);
      if (position < 0 || position >= end) {
        return UNSUPPORTED;
      }
    } while (bytes[position] == ',');
    position = skipBlanks(bytes, position, end);
    return position < end && bytes[position] == '}' && !event.isRejected()
        ? skipBlanks(bytes, position + 1, end)
        : UNSUPPORTED;
  }

  /** Returns the accepted key at bytes[start], after storing its text as its prefix, or null. */
  private @Nullable JsonKey learnKey(byte[] bytes, int start, int end) {
    int quote = skipBlanks(bytes, start, end);
    int nameEnd = StringScanner.findStop(bytes, quote + 1, end);
    if (nameEnd >= end || bytes[quote] != '"' || bytes[nameEnd] != '"') {
      return null;
    }
    int colon = skipBlanks(bytes, nameEnd + 1, end);
    JsonKey key = keys.findKey(new String(bytes, quote + 1, nameEnd - quote - 1, US_ASCII));
    if (key == null || colon >= end || bytes[colon] != ':') {
      return null;
    }
    key.setPrefix(bytes, start, skipBlanks(bytes, colon + 1, end));
    return key;
  }

  /** Reads the string whose text starts at bytes[start], and returns the offset after it. */
  private int parseString(@Nullable EventField field, byte[] bytes, int start, int end) {
    int stop = StringScanner.findStop(bytes, start, end);
    if (stop < end && bytes[stop] < 0) {
      stop = skipMultibyteText(bytes, stop, end);
    }
    if (stop >= end || bytes[stop] != '"') {
      return UNSUPPORTED;
    }
    if (field == null) {
      return stop + 1;
    }
    if (field.kind == Kind.TYPE) {
      setType(field, bytes, start, stop);
    } else {
      event.setUtf8(field, bytes, start, stop);
    }
    return stop + 1;
  }

  /** Returns the first ASCII stop byte from bytes[start] on, or end if the UTF-8 is invalid. */
  private static int skipMultibyteText(byte[] bytes, int start, int end) {
    int stop = start;
    while (stop < end && bytes[stop] < 0) {
      int length = getSequenceLength(bytes, stop);
      if (length == 0) {
        return end;
      }
      stop = StringScanner.findStop(bytes, stop + length, end);
    }
    return stop;
  }

  /** Returns the length of the multibyte sequence at bytes[start], or 0 unless RFC 3629 has it. */
  private static int getSequenceLength(byte[] bytes, int start) {
    int length = Integer.numberOfLeadingZeros(~(bytes[start] << 24));
    if (length < 2 || length > 4) {
      return 0;
    }
    int codePoint = bytes[start] & (0x7F >> length);
    for (int index = 1; index < length; index++) {
      if ((bytes[start + index] & 0xC0) != 0x80) {
        return 0;
      }
      codePoint = (codePoint << 6) | (bytes[start + index] & 0x3F);
    }
    int shortestLength = codePoint < 0x80 ? 1 : codePoint < 0x800 ? 2 : codePoint < 0x10000 ? 3 : 4;
    boolean isSurrogate =
        codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE;
    return length == shortestLength && !isSurrogate && codePoint <= Character.MAX_CODE_POINT
        ? length
        : 0;
  }

  private void setType(EventField field, byte[] bytes, int start, int end) {
    int length = end - start;
    if (length == 0 || length > 2 * Long.BYTES) {
      event.setUtf8(field, bytes, start, end);
      return;
    }
    // The text has no zero byte, so the masked words determine it, and headWord is not 0.
    long headWord = ByteSlices.readWord(bytes, start) & ByteSlices.getWordMask(length);
    long tailWord =
        ByteSlices.readWord(bytes, start + Long.BYTES)
            & ByteSlices.getWordMask(length - Long.BYTES);
    int slot = (int) ((headWord * 0x9E3779B97F4A7C15L) >>> 32) & (TYPE_CACHE_SIZE - 1);
    if (typeHeadWords[slot] == headWord && typeTailWords[slot] == tailWord) {
      event.setParsedValue(field, typeCodes[slot]);
      return;
    }
    event.setUtf8(field, bytes, start, end);
    if (event.hasValue(field) && !event.isRejected()) {
      typeHeadWords[slot] = headWord;
      typeTailWords[slot] = tailWord;
      typeCodes[slot] = event.getLong(field);
    }
  }

  /**
   * Reads the integer or keyword at bytes[start], and returns the offset after it. The caller finds
   * a fraction or an exponent there.
   */
  private int parseLiteral(@Nullable EventField field, byte[] bytes, int start, int end) {
    int digitStart = bytes[start] == '-' ? start + 1 : start;
    int position = digitStart;
    long magnitude = 0;
    long digits = ByteSlices.readWord(bytes, position) ^ ZERO_DIGITS;
    long nonDigitBits = findNonDigits(digits);
    while (nonDigitBits == 0) {
      magnitude = magnitude * 100_000_000 + combineDigits(digits);
      position += Long.BYTES;
      if (position - digitStart > FieldValues.MAX_DIGIT_COUNT) {
        return UNSUPPORTED;
      }
      digits = ByteSlices.readWord(bytes, position) ^ ZERO_DIGITS;
      nonDigitBits = findNonDigits(digits);
    }
    int tailCount = Long.numberOfTrailingZeros(nonDigitBits) >>> 3;
    magnitude =
        magnitude * POWERS_OF_TEN[tailCount]
            + combineDigits(digits << 8 << (56 - Byte.SIZE * tailCount));
    position += tailCount;
    int digitCount = position - digitStart;
    if (digitCount == 0) {
      return parseKeyword(field, bytes, start);
    }
    // Negative for a leading zero, too many digits, an overflow, or -0. Branches would mispredict.
    long invalidBits =
        ((bytes[digitStart] - '1') & (start + 1 - position))
            | (FieldValues.MAX_DIGIT_COUNT - digitCount)
            | magnitude;
    if (invalidBits < 0 || position >= end) {
      return UNSUPPORTED;
    }
    if (field != null) {
      if (field.kind.minValue > field.kind.maxValue) {
        event.setNumber(field, new String(bytes, start, position - start, US_ASCII));
      } else {
        event.setInteger(field, digitStart == start ? magnitude : -magnitude);
      }
    }
    return position;
  }

  private int parseKeyword(@Nullable EventField field, byte[] bytes, int start) {
    long word = ByteSlices.readWord(bytes, start);
    int length = bytes[start] == 'f' ? "false".length() : "null".length();
    long text = word & ByteSlices.getWordMask(length);
    if (text == NULL_TEXT && field != null) {
      event.setNull(field);
    } else if ((text == TRUE_TEXT || text == FALSE_TEXT) && field == EventField.VOID) {
      event.setVoid(text == TRUE_TEXT);
    } else if ((text == TRUE_TEXT || text == FALSE_TEXT)
        && field != null
        && field.takesBooleanText()) {
      event.setUtf8(field, bytes, start, start + length);
    } else if (field != null || (text != NULL_TEXT && text != TRUE_TEXT && text != FALSE_TEXT)) {
      return UNSUPPORTED;
    }
    return start + length;
  }

  private static long toWord(String text) {
    return ByteSlices.readWord(Arrays.copyOf(text.getBytes(US_ASCII), Long.BYTES), 0);
  }

  /** Returns bits whose lowest is in the first byte of digits above 9, or 0 if it has none. */
  private static long findNonDigits(long digits) {
    return ((digits + 0x7676767676767676L) | digits) & 0x8080808080808080L;
  }

  /** Returns the value of eight decimal digits, the most significant in the lowest byte. */
  private static long combineDigits(long digits) {
    long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00FF00FF00FF00FFL;
    long quadruples = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000FFFF0000FFFFL;
    return (quadruples * (1 + (10_000L << 32))) >>> 32;
  }

  private static int skipBlanks(byte[] bytes, int start, int end) {
    int position = start;
    while (position < end
        && (bytes[position] == ' ' || bytes[position] == '\t' || bytes[position] == '\r')) {
      position++;
    }
    return position;
  }
}
