package com.caravel.adrollup.billing;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.catalog.AdvertiserEntry;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.reconcile.VersionedDocuments;
import com.caravel.adrollup.reconcile.repeats.SavedEvent;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records which statements were checked for re-stamped copies, and derives which copies a chain has
 * already billed. A statement without a record counts as having accepted the copies that were saved
 * before it. Thread-safe; methods block.
 */
public record RepeatChecks(DocumentStore documents) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RepeatChecks.class);
  private static final String DOCUMENT_KIND = "repeat-check";
  private static final int FORMAT_VERSION = 1;

  private record Document(int formatVersion, List<Long> acceptingAdvertisers) {}

  static Set<Long> listAcceptingAdvertisers(List<AdvertiserEntry> catalog) {
    return catalog.stream()
        .filter(AdvertiserEntry::acceptRepeats)
        .map(entry -> Long.valueOf(entry.id()))
        .collect(Collectors.toSet());
  }

  /** Records that the statement with id bills no new copy, except of acceptingAdvertisers. */
  void recordCheck(String id, Set<Long> acceptingAdvertisers) throws InterruptedException {
    Document document =
        new Document(FORMAT_VERSION, acceptingAdvertisers.stream().sorted().toList());
    try {
      documents.putDocument(DOCUMENT_KIND, id, 1, Json.toBytes(document));
    } catch (IOException | ServiceException e) {
      // The statement exists, so its request must succeed.
      LOGGER.warn("The check for repeats of the statement with id={} is not recorded", id, e);
    }
  }

  /**
   * Selects the copies that the chain with lastId has billed: those that were saved before one of
   * its statements accepted repeats, unless their period has gained events.
   *
   * @param periods the chain's periods
   */
  Predicate<SavedEvent> selectAcceptedCopies(
      StatementIndex index,
      @Nullable String lastId,
      List<BilledPeriod> periods,
      List<StatementRow> adjustments)
      throws IOException, InterruptedException {
    LongUnaryOperator acceptedBeforeMs = readAcceptanceTimes(index, lastId);
    Map<Long, Set<Long>> grownStartsByAdvertiser = new HashMap<>();
    for (StatementRow row : adjustments) {
      if (row.impressions().max(row.clicks()).max(row.conversions()).signum() > 0) {
        grownStartsByAdvertiser
            .computeIfAbsent(row.advertiser(), _ -> new HashSet<>())
            .add(Objects.requireNonNull(row.periodFrom()).epochMs());
      }
    }
    return copy -> {
      long advertiser = copy.event().advertiser();
      long timeMs = copy.event().eventTimeMs();
      Set<Long> grownStartsMs = grownStartsByAdvertiser.getOrDefault(advertiser, Set.of());
      return copy.firstSavedAtMs() < acceptedBeforeMs.applyAsLong(advertiser)
          && periods.stream()
              .filter(period -> period.coversAdvertiser(advertiser))
              .map(period -> period.getRange(advertiser))
              .anyMatch(
                  range ->
                      range.fromMs() <= timeMs
                          && timeMs < range.toMs()
                          && !grownStartsMs.contains(range.fromMs()));
    };
  }

  /** Returns, by advertiser, the creation time of the last statement that accepted its repeats. */
  private LongUnaryOperator readAcceptanceTimes(StatementIndex index, @Nullable String lastId)
      throws IOException, InterruptedException {
    Map<Long, Long> timeMsByAdvertiser = new HashMap<>();
    for (String id = lastId; id != null; id = index.getSummary(id).period().previous()) {
      long timeMs = index.getSummary(id).getSavedBeforeMs();
      DocumentId revision = documents.findStoredRevision(DOCUMENT_KIND, id).orElse(null);
      byte[] content =
          revision == null
              ? documents.getDocument(DOCUMENT_KIND, id)
              : documents.readLocalContent(revision);
      if (content == null) {
        return advertiser -> timeMsByAdvertiser.getOrDefault(advertiser, timeMs);
      }
      VersionedDocuments.parseDocument(content, FORMAT_VERSION, Document.class)
          .acceptingAdvertisers()
          .forEach(advertiser -> timeMsByAdvertiser.putIfAbsent(advertiser, timeMs));
    }
    return advertiser -> timeMsByAdvertiser.getOrDefault(advertiser, Long.MIN_VALUE);
  }
}
