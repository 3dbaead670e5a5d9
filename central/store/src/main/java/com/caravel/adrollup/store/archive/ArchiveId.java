package com.caravel.adrollup.store.archive;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the objects of one archived segment, as {@code HEX-COUNT}. They are never overwritten.
 *
 * @param number random, so that nodes need no coordination
 */
public record ArchiveId(long number, int objectCount) {
  static final Pattern TEXT_FORM = Pattern.compile("([0-9a-f]{16})-([1-9]\\d{0,5})");

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static ArchiveId parse(String text) {
    Matcher match = TEXT_FORM.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException("archive_id=%s is not HEX-COUNT".formatted(text));
    }
    return new ArchiveId(
        HexFormat.fromHexDigitsToLong(match.group(1)), Integer.parseInt(match.group(2)));
  }

  @JsonValue
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(number) + "-" + objectCount;
  }
}
