package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.ingest.EventField.Kind;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;

/** Parses the canonical text of field values. Valid integers and types allocate nothing. */
final class FieldValues {

  private static final char[][] BOOLEAN_NAMES = {"false".toCharArray(), "true".toCharArray()};

  /** Any number of this many decimal digits fits in an unsigned long. */
  static final int MAX_DIGIT_COUNT = 19;

  private FieldValues() {}

  /** Returns the numeric form of text[start, end), for any kind but STRING. */
  static long parseValue(Kind kind, char[] text, int start, int end, ReadOptions options)
      throws InvalidValueException {
    return switch (kind) {
      case ID, AMOUNT, REVISION -> parseInteger(kind, text, start, end);
      case TIME ->
          IsoTimes.startsWithDate(text, start, end)
              ? IsoTimes.parseTime(text, start, end, options)
              : parseInteger(kind, text, start, end);
      case TYPE -> options.schema().parseType(text, start, end);
      case BOOLEAN -> findName(kind, BOOLEAN_NAMES, text, start, end);
      case STRING -> throw new IllegalArgumentException("kind=STRING has no numeric form");
    };
  }

  static ByteBuffer encodeUtf8(char[] text, int start, int end) throws InvalidValueException {
    try {
      return UTF_8.newEncoder().encode(CharBuffer.wrap(text, start, end - start));
    } catch (CharacterCodingException e) {
      throw InvalidValueException.createInvalidText();
    }
  }

  private static long parseInteger(Kind kind, char[] text, int start, int end)
      throws InvalidValueException {
    boolean isNegative = start < end && text[start] == '-';
    int position = isNegative ? start + 1 : start;
    while (end - position > MAX_DIGIT_COUNT && text[position] == '0') {
      position++;
    }
    boolean isValid = position < end && end - position <= MAX_DIGIT_COUNT;
    long magnitude = 0;
    int signBits = 0;
    for (; position < end; position++) {
      int digit = text[position] - '0';
      signBits |= digit | (9 - digit);
      magnitude = magnitude * 10 + digit;
    }
    long value = isNegative ? -magnitude : magnitude;
    boolean hasOverflow = isNegative ? value > 0 : value < 0;
    if (!isValid || signBits < 0 || hasOverflow) {
      throw InvalidValueException.expecting(kind);
    }
    return checkRange(kind, value);
  }

  static long checkRange(Kind kind, long value) throws InvalidValueException {
    if (value < kind.minValue || value > kind.maxValue) {
      throw InvalidValueException.expecting(kind);
    }
    return value;
  }

  private static int findName(Kind kind, char[][] names, char[] text, int start, int end)
      throws InvalidValueException {
    for (int index = 0; index < names.length; index++) {
      if (Arrays.equals(names[index], 0, names[index].length, text, start, end)) {
        return index;
      }
    }
    throw InvalidValueException.expecting(kind);
  }
}
