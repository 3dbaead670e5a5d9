package com.caravel.adrollup.model.coverage;

import com.fasterxml.jackson.annotation.JsonFormat;

/** The batch offsets in [start, end) of one stream. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record OffsetRange(long start, long end) {
  public OffsetRange {
    if (start < 0 || end < start) {
      throw new IllegalArgumentException(
          "Invalid offset range: start=%d, end=%d".formatted(start, end));
    }
  }

  public long size() {
    return end - start;
  }

  public boolean contains(long offset) {
    return start <= offset && offset < end;
  }

  @Override
  public String toString() {
    return "[" + start + "," + end + ")";
  }
}
