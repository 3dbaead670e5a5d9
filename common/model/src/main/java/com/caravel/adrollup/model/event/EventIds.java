package com.caravel.adrollup.model.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.caravel.adrollup.model.ByteSlices;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The canonical compact form of {@code event_id}. Two ids are equal as text exactly if their
 * encoded bytes are equal, and decoding restores the text exactly.
 *
 * <p>An encoded id is one tag byte and a payload:
 *
 * <pre>
 * tag   text                                    payload
 * 0     anything else                           UTF-8
 * 2, 3  UUID, 8-4-4-4-12 hexadecimal digits     16 bytes
 * 4, 5  an even number of hexadecimal digits    two digits per byte
 * 6, 7  an odd number of hexadecimal digits     the same, after a leading zero digit
 * </pre>
 *
 * An odd tag means that the text has letters and all are upper case. Mixed case takes tag 0.
 */
public final class EventIds {
  /** The maximum UTF-8 length of an id's text. */
  public static final int MAX_TEXT_BYTES = 64;

  /** The maximum length of an encoded id, including its tag. */
  public static final int MAX_ENCODED_BYTES = MAX_TEXT_BYTES + 1;

  private static final int TAG_TEXT = 0;
  private static final int TAG_UUID = 2;
  private static final int TAG_EVEN_HEX = 4;
  private static final int TAG_ODD_HEX = 6;
  private static final int TAG_UPPER_CASE_BIT = 1;

  private static final int UUID_TEXT_BYTES = 36;
  private static final int UUID_PAYLOAD_BYTES = 16;
  private static final int[] UUID_HYPHEN_OFFSETS = {8, 13, 18, 23};

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private static final int LOWER_CASE = 0x100;
  private static final int UPPER_CASE = 0x200;
  private static final int NOT_PACKABLE = LOWER_CASE | UPPER_CASE;

  /** For each byte, its value as a hexadecimal digit, combined with its case flags. */
  private static final int[] DIGITS = createDigitTable();

  private EventIds() {}

  public static byte[] encode(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    byte[] target = new byte[MAX_ENCODED_BYTES];
    return Arrays.copyOf(target, encode(utf8, 0, utf8.length, target, 0));
  }

  /**
   * Encodes the UTF-8 text[start, end) at target[targetStart], which must have room for {@link
   * #MAX_ENCODED_BYTES}.
   *
   * @return the end offset in target
   */
  public static int encode(byte[] text, int start, int end, byte[] target, int targetStart) {
    int length = end - start;
    if (length < 1 || length > MAX_TEXT_BYTES) {
      throw new IllegalArgumentException(
          "event_id has %d bytes; expected 1 to %d".formatted(length, MAX_TEXT_BYTES));
    }
    int payloadStart = targetStart + 1;
    boolean isUuid = length == UUID_TEXT_BYTES && hasUuidHyphens(text, start);
    int flags =
        isUuid
            ? packUuid(text, start, target, payloadStart)
            : packHex(text, start, end, target, payloadStart);
    if ((flags & NOT_PACKABLE) == NOT_PACKABLE) {
      target[targetStart] = TAG_TEXT;
      System.arraycopy(text, start, target, payloadStart, length);
      return payloadStart + length;
    }
    int hexTag = length % 2 == 0 ? TAG_EVEN_HEX : TAG_ODD_HEX;
    int caseBit = (flags & UPPER_CASE) == 0 ? 0 : TAG_UPPER_CASE_BIT;
    target[targetStart] = (byte) ((isUuid ? TAG_UUID : hexTag) | caseBit);
    return payloadStart + (isUuid ? UUID_PAYLOAD_BYTES : (length + 1) / 2);
  }

  /** Returns the text of the encoded id bytes[start, end). */
  public static String decode(byte[] bytes, int start, int end) {
    int tag = bytes[start];
    if (tag == TAG_TEXT) {
      return new String(bytes, start + 1, end - start - 1, UTF_8);
    }
    HexFormat format =
        (tag & TAG_UPPER_CASE_BIT) == 0 ? HexFormat.of() : HexFormat.of().withUpperCase();
    String digits = format.formatHex(bytes, start + 1, end);
    return switch (tag & ~TAG_UPPER_CASE_BIT) {
      case TAG_UUID -> insertUuidHyphens(digits);
      case TAG_EVEN_HEX -> digits;
      case TAG_ODD_HEX -> digits.substring(1);
      default -> throw new IllegalArgumentException("Encoded event id has unknown tag=" + tag);
    };
  }

  /** Returns whether bytes[start, end) has a known tag and a payload length that suits it. */
  public static boolean isWellFormed(byte[] bytes, int start, int end) {
    int payloadLength = end - start - 1;
    if (payloadLength < 1) {
      return false;
    }
    return switch (bytes[start] & ~TAG_UPPER_CASE_BIT) {
      case TAG_TEXT -> bytes[start] == TAG_TEXT && payloadLength <= MAX_TEXT_BYTES;
      case TAG_UUID -> payloadLength == UUID_PAYLOAD_BYTES;
      case TAG_EVEN_HEX, TAG_ODD_HEX -> payloadLength <= MAX_TEXT_BYTES / 2;
      default -> false;
    };
  }

  /** Returns whether the payload of the encoded id at bytes[start] is its text. */
  public static boolean isText(byte[] bytes, int start) {
    return bytes[start] == TAG_TEXT;
  }

  /**
   * Returns whether the well-formed id bytes[start, end) is what {@link #encode} writes for its
   * text. It does not validate UTF-8.
   *
   * @param scratch has {@link #MAX_ENCODED_BYTES} bytes
   */
  public static boolean isCanonical(byte[] bytes, int start, int end, byte[] scratch) {
    int tag = bytes[start];
    if (tag == TAG_TEXT) {
      encode(bytes, start + 1, end, scratch, 0);
      return isText(scratch, 0);
    }
    if ((tag & ~TAG_UPPER_CASE_BIT) == TAG_ODD_HEX && (bytes[start + 1] & 0xF0) != 0) {
      return false;
    }
    return (tag & TAG_UPPER_CASE_BIT) == 0 || hasLetterDigit(bytes, start + 1, end);
  }

  private static boolean hasLetterDigit(byte[] payload, int start, int end) {
    for (int position = start; position < end; position++) {
      if ((payload[position] & 0x0F) > 0x09 || (payload[position] & 0xF0) > 0x90) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasUuidHyphens(byte[] text, int start) {
    for (int offset : UUID_HYPHEN_OFFSETS) {
      if (text[start + offset] != '-') {
        return false;
      }
    }
    return true;
  }

  private static String insertUuidHyphens(String digits) {
    StringBuilder text = new StringBuilder(digits);
    for (int offset : UUID_HYPHEN_OFFSETS) {
      text.insert(offset, '-');
    }
    return text.toString();
  }

  private static int packUuid(byte[] text, int start, byte[] target, int targetStart) {
    return packWord(ByteSlices.readWord(text, start), target, targetStart)
        | packWord(joinQuadruples(text, start + 9), target, targetStart + 4)
        | packWord(joinQuadruples(text, start + 19), target, targetStart + 8)
        | packWord(ByteSlices.readWord(text, start + 28), target, targetStart + 12);
  }

  /** Returns the four bytes at text[start], and the four after the hyphen that follows them. */
  private static long joinQuadruples(byte[] text, int start) {
    return Integer.toUnsignedLong((int) INT.get(text, start))
        | (long) (int) INT.get(text, start + 5) << 32;
  }

  /** Packs eight digits into four bytes, and returns their case flags. */
  private static int packWord(long digits, byte[] target, int targetPosition) {
    long letterBits = markRange(digits | (0x20 * LOW_BITS), 'a', 'f');
    long invalidBits = (~(letterBits | markRange(digits, '0', '9')) | digits) & HIGH_BITS;
    long nibbles = (digits & (0x0F * LOW_BITS)) + 9 * (letterBits >>> 7);
    long pairs = ((nibbles << 4) | (nibbles >>> 8)) & 0x00FF00FF00FF00FFL;
    long quadruples = (pairs | (pairs >>> 8)) & 0x0000FFFF0000FFFFL;
    INT.set(target, targetPosition, (int) (quadruples | (quadruples >>> 16)));
    // The shift moves each byte's case bit to its highest one.
    return getFlagUnlessZero((letterBits & (digits << 2)) | invalidBits, LOWER_CASE)
        | getFlagUnlessZero((letterBits & ~(digits << 2)) | invalidBits, UPPER_CASE);
  }

  /** Returns the high bit of each byte in [first, last], if all bytes of word are ASCII. */
  private static long markRange(long word, char first, char last) {
    return (word + (0x80 - first) * LOW_BITS) & ~(word + (0x7F - last) * LOW_BITS) & HIGH_BITS;
  }

  private static int getFlagUnlessZero(long bits, int flag) {
    return (int) ((bits | -bits) >> 63) & flag;
  }

  private static int packHex(byte[] text, int start, int end, byte[] target, int targetStart) {
    int flags = 0;
    int position = start;
    int targetPosition = targetStart;
    if ((end - start) % 2 != 0) {
      flags = DIGITS[text[position++] & 0xFF];
      target[targetPosition++] = (byte) flags;
    }
    for (; position <= end - Long.BYTES; position += Long.BYTES) {
      flags |= packWord(ByteSlices.readWord(text, position), target, targetPosition);
      targetPosition += Integer.BYTES;
    }
    for (; position < end; position += 2) {
      flags |= packPair(text, position, target, targetPosition++);
    }
    return flags;
  }

  /** Packs two digits into one byte, and returns a value that has the case flags of both. */
  private static int packPair(byte[] text, int position, byte[] target, int targetPosition) {
    int high = DIGITS[text[position] & 0xFF];
    int low = DIGITS[text[position + 1] & 0xFF];
    target[targetPosition] = (byte) ((high << 4) | low);
    return high | low;
  }

  private static int[] createDigitTable() {
    int[] table = new int[256];
    Arrays.fill(table, NOT_PACKABLE);
    for (int value = 0; value < 10; value++) {
      table['0' + value] = value;
    }
    for (int value = 10; value < 16; value++) {
      table['a' + value - 10] = value | LOWER_CASE;
      table['A' + value - 10] = value | UPPER_CASE;
    }
    return table;
  }
}
