package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.reconcile.VersionedDocuments;
import com.caravel.adrollup.store.HourDigest;
import java.io.IOException;
import java.time.Instant;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The results of the search for repeats in one UTC month, stored as a replicated JSON document. */
record SearchedHours(int formatVersion, long version, Map<Long, Hour> hoursByStartMs) {
  private static final int FORMAT_VERSION = 1;
  private static final String DOCUMENT_KIND = "repeats";

  /** The advertisers with an event that was related to another when the hour had digest. */
  record Hour(HourDigest digest, Set<Long> advertisers) {}

  static SearchedHours read(DocumentStore documents, YearMonth month)
      throws IOException, InterruptedException {
    byte[] content = documents.getDocument(DOCUMENT_KIND, month.toString());
    return content == null
        ? new SearchedHours(FORMAT_VERSION, 0, Map.of())
        : VersionedDocuments.parseDocument(content, FORMAT_VERSION, SearchedHours.class);
  }

  /**
   * Stores hours, which are in one month. A concurrent write can drop them, which only repeats
   * their search.
   */
  static void addHours(DocumentStore documents, List<Hour> hours)
      throws IOException, InterruptedException {
    YearMonth month = getMonth(hours.getFirst().digest().hourStartMs());
    SearchedHours current = read(documents, month);
    Map<Long, Hour> merged = new HashMap<>(current.hoursByStartMs());
    hours.forEach(hour -> merged.put(hour.digest().hourStartMs(), hour));
    SearchedHours next = new SearchedHours(FORMAT_VERSION, current.version() + 1, merged);
    documents.putDocument(DOCUMENT_KIND, month.toString(), next.version(), Json.toBytes(next));
  }

  /** Removes advertisers from the stored results for digests, which are in one month. */
  static void removeAdvertisers(
      DocumentStore documents, List<HourDigest> digests, Set<Long> advertisers)
      throws IOException, InterruptedException {
    if (digests.isEmpty()) {
      return;
    }
    SearchedHours current = read(documents, getMonth(digests.getFirst().hourStartMs()));
    List<Hour> changed = new ArrayList<>();
    for (HourDigest digest : digests) {
      Hour hour = current.findHour(digest);
      Set<Long> remaining = new TreeSet<>(hour == null ? Set.of() : hour.advertisers());
      if (remaining.removeAll(advertisers)) {
        changed.add(new Hour(digest, remaining));
      }
    }
    if (!changed.isEmpty()) {
      addHours(documents, changed);
    }
  }

  static YearMonth getMonth(long timeMs) {
    return YearMonth.from(Instant.ofEpochMilli(timeMs).atOffset(ZoneOffset.UTC));
  }

  /** Returns the hour's result, or null if the hour has changed since its search. */
  @Nullable Hour findHour(HourDigest digest) {
    Hour hour = hoursByStartMs.get(digest.hourStartMs());
    return hour != null && hour.digest().equals(digest) ? hour : null;
  }
}
