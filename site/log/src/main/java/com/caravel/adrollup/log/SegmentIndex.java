package com.caravel.adrollup.log;

import java.util.Arrays;
import java.util.List;

/** The file position of each record of a segment. It is derived from the file and never stored. */
final class SegmentIndex {
  // positions[recordCount] is the end of the last record.
  private int[] positions = new int[8];
  private int recordCount;

  void addRecords(List<LogRecord> records) {
    records.forEach(record -> addRecord(record.getSizeBytes()));
  }

  void addRecord(int sizeBytes) {
    if (recordCount + 1 == positions.length) {
      positions = Arrays.copyOf(positions, 2 * positions.length);
    }
    positions[recordCount + 1] = positions[recordCount] + sizeBytes;
    recordCount++;
  }

  int getRecordCount() {
    return recordCount;
  }

  int getPosition(int recordIndex) {
    return positions[recordIndex];
  }

  int getSizeBytes() {
    return positions[recordCount];
  }

  /**
   * Returns the end of the longest prefix of [startIndex, endIndex) within maxBytes; never empty.
   */
  int findEndIndex(int startIndex, int endIndex, int maxBytes) {
    int match =
        Arrays.binarySearch(positions, startIndex, endIndex + 1, positions[startIndex] + maxBytes);
    return Math.max(startIndex + 1, match >= 0 ? match : -match - 2);
  }
}
