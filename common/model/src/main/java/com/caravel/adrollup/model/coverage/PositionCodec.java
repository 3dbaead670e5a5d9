package com.caravel.adrollup.model.coverage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts between a coverage and a log position, which is its text form in {@code min_watermark}.
 *
 * <p>Format version 1: comma-separated entries {@code log1:STREAM:START:END}, each for the offsets
 * in [START, END). The entry {@code log1:} is empty. So joining positions with commas unites them.
 */
public final class PositionCodec {
  private static final int MAX_ENTRY_COUNT = 20_000;
  private static final String PREFIX = "log1:";
  private static final Pattern ENTRY =
      Pattern.compile(PREFIX + "(?:([\\w-]+\\.[\\w-]+\\.[0-9a-f]{16}):(\\d{1,18}):(\\d{1,18}))?");

  private PositionCodec() {}

  /** Returns whether text is meant as a position and not as a time. It may still be malformed. */
  public static boolean isPosition(String text) {
    return text.startsWith("log");
  }

  public static String encodePosition(Coverage coverage) {
    StringJoiner entries = new StringJoiner(",").setEmptyValue(PREFIX);
    for (StreamId stream : coverage.getStreams()) {
      for (OffsetRange range : coverage.getRanges(stream)) {
        entries.add(PREFIX + stream + ':' + range.start() + ':' + range.end());
      }
    }
    return entries.toString();
  }

  /** Returns the batches that position names, or throws an IllegalArgumentException. */
  public static Coverage decodePosition(String position) {
    String[] entries = position.split(",", MAX_ENTRY_COUNT + 1);
    if (entries.length > MAX_ENTRY_COUNT) {
      throw new IllegalArgumentException(
          "the log position has more than %d entries".formatted(MAX_ENTRY_COUNT));
    }
    Map<StreamId, List<OffsetRange>> rangesByStream = new TreeMap<>();
    for (int index = 0; index < entries.length; index++) {
      Matcher entry = ENTRY.matcher(entries[index].strip());
      if (!entry.matches()) {
        throw new IllegalArgumentException(
            "entry %d is not a log position that a response returned".formatted(index + 1));
      }
      if (entry.group(1) != null) {
        rangesByStream
            .computeIfAbsent(StreamId.parse(entry.group(1)), _ -> new ArrayList<>())
            .add(new OffsetRange(Long.parseLong(entry.group(2)), Long.parseLong(entry.group(3))));
      }
    }
    return Coverage.of(rangesByStream);
  }
}
