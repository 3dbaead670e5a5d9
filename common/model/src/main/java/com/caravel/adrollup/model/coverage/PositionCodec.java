package com.caravel.adrollup.model.coverage;

import com.caravel.adrollup.model.topology.HashRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts between a log position and its text form in {@code min_watermark}.
 *
 * <p>Format version 1: comma-separated entries {@code log1:STREAM:START:END}, each for the offsets
 * in [START, END). The entry {@code log1:} is empty. So joining positions with commas unites them.
 *
 * <p>Version 2 adds entries {@code log2:HASH_START-HASH_END:STREAM:START:END}, which apply only to
 * the shards that overlap that hash range.
 */
public final class PositionCodec {
  private static final int MAX_ENTRY_COUNT = 20_000;
  private static final String PREFIX = "log1:";
  private static final Pattern ENTRY =
      Pattern.compile(
          "(?:log1|log2:(?<hashStart>\\d{1,10})-(?<hashEnd>\\d{1,10})):"
              + "(?:(?<stream>[\\w-]+\\.[\\w-]+\\.[0-9a-f]{16}):(?<start>\\d{1,18}):(?<end>\\d{1,18}))?");

  private PositionCodec() {}

  /** Returns whether text is meant as a position and not as a time. It may still be malformed. */
  public static boolean isPosition(String text) {
    return text.startsWith("log");
  }

  public static String encodePosition(Coverage coverage) {
    return encodePosition(LogPosition.of(coverage));
  }

  public static String encodePosition(LogPosition position) {
    StringJoiner entries = new StringJoiner(",").setEmptyValue(PREFIX);
    addEntries(PREFIX, position.common(), entries);
    for (LogPosition.Addition addition : position.additions()) {
      HashRange range = addition.range();
      String prefix = "log2:" + range.start() + '-' + range.end() + ':';
      addEntries(prefix, addition.coverage(), entries);
    }
    return entries.toString();
  }

  private static void addEntries(String prefix, Coverage coverage, StringJoiner entries) {
    for (StreamId stream : coverage.getStreams()) {
      for (OffsetRange range : coverage.getRanges(stream)) {
        entries.add(prefix + stream + ':' + range.start() + ':' + range.end());
      }
    }
  }

  /** Returns the batches that position names, or throws an IllegalArgumentException. */
  public static LogPosition decodePosition(String position) {
    String[] entries = position.split(",", MAX_ENTRY_COUNT + 1);
    if (entries.length > MAX_ENTRY_COUNT) {
      throw new IllegalArgumentException(
          "the log position has more than %d entries".formatted(MAX_ENTRY_COUNT));
    }
    Map<HashRange, Map<StreamId, List<OffsetRange>>> batchesByRange = new LinkedHashMap<>();
    for (int index = 0; index < entries.length; index++) {
      Matcher entry = ENTRY.matcher(entries[index].strip());
      if (!entry.matches()) {
        throw new IllegalArgumentException(
            "entry %d is not a log position that a response returned".formatted(index + 1));
      }
      if (entry.group("stream") != null) {
        HashRange range =
            entry.group("hashStart") == null
                ? HashRange.FULL
                : new HashRange(parseNumber(entry, "hashStart"), parseNumber(entry, "hashEnd"));
        batchesByRange
            .computeIfAbsent(range, _ -> new TreeMap<>())
            .computeIfAbsent(StreamId.parse(entry.group("stream")), _ -> new ArrayList<>())
            .add(new OffsetRange(parseNumber(entry, "start"), parseNumber(entry, "end")));
      }
    }
    return new LogPosition(
        Coverage.of(batchesByRange.getOrDefault(HashRange.FULL, Map.of())),
        batchesByRange.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(HashRange.FULL))
            .map(entry -> new LogPosition.Addition(entry.getKey(), Coverage.of(entry.getValue())))
            .toList());
  }

  private static long parseNumber(Matcher entry, String groupName) {
    return Long.parseLong(entry.group(groupName));
  }
}
