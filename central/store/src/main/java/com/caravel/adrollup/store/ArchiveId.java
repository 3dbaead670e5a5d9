package com.caravel.adrollup.store;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a set of objects in an {@link ArchiveRepository}. */
public sealed interface ArchiveId {
  Pattern TEXT_FORM =
      Pattern.compile("([0-9a-f]{64})-([1-9]\\d{0,14})|([0-9a-f]{16})-([1-9]\\d{0,5})");

  /** A whole file, as {@code SHA256-SIZE}. Everybody who stores that file shares the objects. */
  record WholeFile(String contentHash, long sizeBytes) implements ArchiveId {
    public WholeFile {
      if (contentHash.length() != 64 || !contentHash.chars().allMatch(HexFormat::isHexDigit)) {
        throw new IllegalArgumentException(
            "contentHash=%s is not a SHA-256".formatted(contentHash));
      }
    }

    @Override
    public long number() {
      return HexFormat.fromHexDigitsToLong(contentHash, 0, 2 * Long.BYTES);
    }

    @Override
    public String toString() {
      return contentHash + "-" + sizeBytes;
    }
  }

  /** The row blocks of a segment that release 0.1.0 has archived, as {@code HEX-COUNT}. */
  record RowBlocks(long number, int objectCount) implements ArchiveId {
    @Override
    public String toString() {
      return HexFormat.of().toHexDigits(number) + "-" + objectCount;
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static ArchiveId parse(String text) {
    Matcher match = TEXT_FORM.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException("archive_id=%s is not HEX-NUMBER".formatted(text));
    }
    return match.group(1) != null
        ? new WholeFile(match.group(1), Long.parseLong(match.group(2)))
        : new RowBlocks(
            HexFormat.fromHexDigitsToLong(match.group(3)), Integer.parseInt(match.group(4)));
  }

  /** Returns 64 evenly distributed bits. */
  long number();

  @JsonValue
  @Override
  String toString();
}
