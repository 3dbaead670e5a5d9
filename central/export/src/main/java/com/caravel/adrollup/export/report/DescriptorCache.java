package com.caravel.adrollup.export.report;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used descriptors, each of which can list 10,000 advertisers. Not thread-safe.
 */
final class DescriptorCache {
  private static final long CAPACITY_BYTES = 8 << 20;
  private static final long HEAP_BYTES_PER_JSON_BYTE = 12;

  private record Entry(ReportDescriptor descriptor, long byteCount) {}

  private final SequencedMap<String, Entry> entriesById =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long usedBytes;

  @Nullable ReportDescriptor findDescriptor(String reportId) {
    Entry entry = entriesById.get(reportId);
    return entry == null ? null : entry.descriptor();
  }

  void addDescriptor(ReportDescriptor descriptor) {
    if (findDescriptor(descriptor.id()) == null) {
      long byteCount = HEAP_BYTES_PER_JSON_BYTE * descriptor.layout().toString().length();
      entriesById.put(descriptor.id(), new Entry(descriptor, byteCount));
      usedBytes += byteCount;
      while (usedBytes > CAPACITY_BYTES) {
        usedBytes -= entriesById.sequencedValues().removeFirst().byteCount();
      }
    }
  }
}
