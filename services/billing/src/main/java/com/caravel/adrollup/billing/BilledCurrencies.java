package com.caravel.adrollup.billing;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Ledger;
import com.caravel.adrollup.metadata.catalog.CurrencyHistory;
import com.caravel.adrollup.model.Json;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads the currencies of this node's statements, without waiting for a peer. Not thread-safe. */
public final class BilledCurrencies implements CurrencyHistory.BilledCurrencyReader {
  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Content(StatementPeriod period, List<AdvertiserBounds> bounds) {}

  private record PeriodEnd(long advertiser, long toMs, String currency) {}

  private record Summary(String id, @Nullable String replaces, List<PeriodEnd> ends) {}

  private final DocumentStore documents;
  private final Ledger ledger;
  private final Map<String, Summary> summariesByEntry = new HashMap<>();

  public BilledCurrencies(DocumentStore documents, Ledger ledger) {
    this.documents = documents;
    this.ledger = ledger;
  }

  @Override
  public Map<Long, NavigableMap<Long, String>> readCurrencies() throws IOException {
    SequencedMap<String, Summary> summariesById = new LinkedHashMap<>();
    // The successors of a lost statement are valid, but have only displaced entries.
    List<Summary> summaries = readSummaries(ledger.listLocalDisplacedEntries());
    for (DocumentId cancellation :
        documents.listLocalDocuments(CurrencyHistory.CANCELLATION_KIND)) {
      summaries.removeIf(summary -> summary.id().equals(cancellation.name()));
    }
    summaries.addAll(readSummaries(ledger.listLocalEntries()));
    for (Summary summary : summaries) {
      summariesById.remove(summary.replaces());
      summariesById.putLast(summary.id(), summary);
    }
    Map<Long, NavigableMap<Long, String>> currencies = new HashMap<>();
    for (Summary summary : summariesById.values()) {
      for (PeriodEnd end : summary.ends()) {
        currencies
            .computeIfAbsent(end.advertiser(), _ -> new TreeMap<>())
            .put(end.toMs(), end.currency());
      }
    }
    return currencies;
  }

  private List<Summary> readSummaries(List<String> entries) throws IOException {
    List<Summary> summaries = new ArrayList<>();
    for (String entry : entries) {
      Summary summary =
          summariesByEntry.containsKey(entry) ? summariesByEntry.get(entry) : readSummary(entry);
      if (summary != null) {
        summariesByEntry.put(entry, summary);
        summaries.add(summary);
      }
    }
    return summaries;
  }

  /** Returns null until this node has copied the statement of a ledger entry. */
  private @Nullable Summary readSummary(String entry) throws IOException {
    String id = Json.MAPPER.readTree(entry).path("id").asText();
    DocumentId revision =
        documents.findStoredRevision(CurrencyHistory.STATEMENT_KIND, id).orElse(null);
    try (InputStream input = revision == null ? null : documents.openLocalContent(revision)) {
      if (input == null) {
        return null;
      }
      Content content = Json.MAPPER.readValue(input, Content.class);
      List<PeriodEnd> ends =
          content.bounds().stream()
              .<PeriodEnd>mapMulti(
                  (bounds, output) -> {
                    if (bounds.currency() != null && !bounds.from().equals(bounds.to())) {
                      output.accept(
                          new PeriodEnd(
                              bounds.advertiser(),
                              bounds.to().epochMs(),
                              bounds.currency().intern()));
                    }
                  })
              .toList();
      return new Summary(id, content.period().replaces(), ends);
    }
  }
}
