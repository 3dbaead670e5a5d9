package com.caravel.adrollup.metadata.catalog;

import com.caravel.adrollup.metadata.DocumentId;
import com.caravel.adrollup.metadata.DocumentSnapshot;
import com.caravel.adrollup.metadata.DocumentStore;
import com.caravel.adrollup.metadata.Revision;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.event.Dimension;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.MemoryBudget;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The entries that the operator has uploaded, one document per advertiser. Thread-safe; blocks. */
public final class AdvertiserCatalog {
  public static final String DOCUMENT_KIND = "catalog";

  private static final List<String> UPLOADED_KINDS =
      List.of(DOCUMENT_KIND, FormerCurrencies.DOCUMENT_KIND, FormerZones.DOCUMENT_KIND);
  private static final String DEFAULT_ZONE_ID = "UTC";

  /** A longer name of an advertiser is read from its file each time. */
  private static final int MAX_CACHED_NAME_LENGTH = 100;

  /** An entry's id and summary, and their copies in listings and in an upload. */
  private static final int HEAP_BYTES_PER_ENTRY = 1_024;

  /** The catalog shares the heap outside the budget with the other metadata. */
  private static final int HEAP_REMAINDER_DIVISOR = 3;

  /** Receives the name of an advertiser or of one of its ads. */
  @FunctionalInterface
  public interface NameVisitor {
    void visitName(Dimension dimension, long id, String name);
  }

  /** An entry without any name, and the advertiser's name unless it is long. */
  private record Summary(
      DocumentId revision,
      AdvertiserEntry entry,
      @Nullable String shortName,
      boolean hasLongName) {}

  /** The entries of one snapshot, so it has all of an upload or nothing. */
  public final class Listing {
    private final DocumentSnapshot snapshot;
    private final List<Summary> summaries = new ArrayList<>();

    private Listing(DocumentSnapshot snapshot, Predicate<Long> isVisible)
        throws IOException, InterruptedException {
      this.snapshot = snapshot;
      for (DocumentId revision : snapshot.listIds(DOCUMENT_KIND)) {
        if (isVisible.test(Long.parseLong(revision.name()))) {
          summaries.add(readSummary(revision, snapshot));
        }
      }
    }

    /** Returns the entries without any name. */
    public List<AdvertiserEntry> getEntries() {
      return summaries.stream().map(Summary::entry).toList();
    }

    public int getEntryCount() {
      return summaries.size();
    }

    /** Returns an entry with the advertiser's name. */
    public AdvertiserEntry readNamedEntry(int index) throws IOException, InterruptedException {
      Summary summary = summaries.get(index);
      return summary.entry().replaceNames(readName(summary, snapshot));
    }

    public Map<Long, FormerCurrencies> readFormerCurrencies() throws IOException {
      Map<Long, FormerCurrencies> formerByAdvertiser = new HashMap<>();
      for (DocumentId id : snapshot.listIds(FormerCurrencies.DOCUMENT_KIND)) {
        formerByAdvertiser.put(
            Long.parseLong(id.name()),
            FormerCurrencies.decode(documents.readContent(snapshot, id)));
      }
      return formerByAdvertiser;
    }
  }

  private final DocumentStore documents;
  private final Clock clock;
  private final long entryLimit;

  private final Map<String, Summary> summariesById = new ConcurrentHashMap<>();

  public AdvertiserCatalog(DocumentStore documents, Clock clock) {
    this(
        documents,
        clock,
        MemoryBudget.getRemainderBytes() / HEAP_REMAINDER_DIVISOR / HEAP_BYTES_PER_ENTRY);
  }

  public AdvertiserCatalog(DocumentStore documents, Clock clock, long entryLimit) {
    this.entryLimit = entryLimit;

    this.documents = documents;
    this.clock = clock;
  }

  /** Throws {@code catalog_too_large} if {@link #putEntries} would, whatever the upload's ids. */
  public void checkUploadSize(long entryCount) throws IOException, InterruptedException {
    if (entryCount > entryLimit) {
      checkEntryCount(documents.readSnapshot().listIds(DOCUMENT_KIND).size(), entryCount);
    }
  }

  /**
   * A catalog above the limit, as from an earlier release, may grow by the limit in each upload.
   */
  private void checkEntryCount(long storedCount, long entryCount) {
    long maxCount = storedCount > entryLimit ? storedCount + entryLimit : entryLimit;
    if (entryCount > maxCount) {
      throw new ServiceException(
          ErrorCategory.TOO_LARGE,
          "catalog_too_large",
          "The catalog would have more than the %d entries that this node's heap allows. Nothing was stored. Give the central nodes a larger heap."
              .formatted(maxCount));
    }
  }

  /**
   * Replaces the entries of the given advertisers, and leaves the others as they are. It commits
   * all of them or none.
   *
   * @param rawFloorMs the raw floor, before which a change of time zone has no effect on rollups
   * @throws ServiceException {@code currency_changed} if an entry would change or remove a
   *     currency, and change does not allow that
   */
  public void putEntries(List<UploadedEntry> uploads, CurrencyChange change, long rawFloorMs)
      throws IOException, InterruptedException {
    Set<String> ids = new HashSet<>();
    for (UploadedEntry upload : uploads) {
      if (!ids.add(upload.getSummary().id())) {
        throw ServiceException.invalidRequest(
            "duplicate_advertiser",
            "advertisers lists id=%s twice".formatted(upload.getSummary().id()));
      }
    }
    DocumentSnapshot snapshot;
    do {
      snapshot = documents.readSnapshot();
    } while (!documents.commitRevisions(
        snapshot, UPLOADED_KINDS, planUpload(snapshot, uploads, change, rawFloorMs)));
    // Reports read each node's own copy.
    var _ = documents.distributeWrites();
  }

  private List<Revision> planUpload(
      DocumentSnapshot snapshot,
      List<UploadedEntry> uploads,
      CurrencyChange change,
      long rawFloorMs)
      throws IOException, InterruptedException {
    List<AdvertiserEntry> entries = uploads.stream().map(UploadedEntry::getSummary).toList();
    List<AdvertiserEntry> storedEntries =
        readSummaries(
            entries.stream()
                .map(entry -> snapshot.findRevision(DOCUMENT_KIND, entry.id()))
                .filter(Objects::nonNull)
                .toList(),
            _ -> true);
    long storedCount = snapshot.listIds(DOCUMENT_KIND).size();
    if (entries.size() > storedEntries.size()) {
      checkEntryCount(storedCount, storedCount + entries.size() - storedEntries.size());
    }
    // The time orders this upload after those of another lineage that the log has yet to import.
    long version =
        UPLOADED_KINDS.stream()
            .flatMap(kind -> snapshot.listIds(kind).stream())
            .mapToLong(id -> id.version() + 1)
            .reduce(clock.getWallTimeMs(), Math::max);
    List<Revision> revisions = new ArrayList<>();
    planFormerCurrencies(snapshot, entries, storedEntries, change)
        .forEach(
            (id, former) ->
                revisions.add(
                    Revision.create(
                        FormerCurrencies.DOCUMENT_KIND, id, version, Json.toBytes(former))));
    if (rawFloorMs != RetentionSettings.NO_FLOOR) {
      planFormerZones(snapshot, entries, storedEntries, rawFloorMs)
          .forEach(
              (id, former) ->
                  revisions.add(
                      Revision.create(
                          FormerZones.DOCUMENT_KIND, id, version, Json.toBytes(former))));
    }
    for (UploadedEntry upload : uploads) {
      revisions.add(
          Revision.create(
              DOCUMENT_KIND, upload.getSummary().id(), version, upload.encodeContent()));
    }
    return revisions;
  }

  /** Opens the JSON of advertiser's entry, which has only an id if none was uploaded. */
  public InputStream openEntry(long advertiser) throws IOException, InterruptedException {
    documents.checkMigrated();
    InputStream content = documents.openDocument(DOCUMENT_KIND, Long.toString(advertiser));
    return content == null
        ? new ByteArrayInputStream(Json.toBytes(AdvertiserEntry.createUnnamed(advertiser)))
        : content;
  }

  /** Returns the entries of one snapshot that isVisible accepts, without any name. */
  public List<AdvertiserEntry> listEntries(Predicate<Long> isVisible)
      throws IOException, InterruptedException {
    return openListing(isVisible).getEntries();
  }

  /** Works like {@link #listEntries}, and gives access to the names of that snapshot. */
  public Listing openListing(Predicate<Long> isVisible) throws IOException, InterruptedException {
    return new Listing(documents.readCachedSnapshot(), isVisible);
  }

  /** Returns all entries, or throws unless they reflect every completed upload. */
  public Listing openCommittedListing() throws IOException, InterruptedException {
    return new Listing(documents.readSnapshot(), _ -> true);
  }

  /** Reads revisions, or the successors that have replaced them meanwhile. */
  Map<Long, FormerCurrencies> readFormerCurrencies(List<DocumentId> revisions)
      throws IOException, InterruptedException {
    Map<Long, FormerCurrencies> formerByAdvertiser = new HashMap<>();
    for (DocumentId revision : revisions) {
      byte[] content = documents.readLocalContent(revision);
      if (content == null) {
        content = documents.getDocument(revision.kind(), revision.name());
      }
      if (content == null) {
        throw new IOException("No reachable node has document=" + revision);
      }
      formerByAdvertiser.put(Long.parseLong(revision.name()), FormerCurrencies.decode(content));
    }
    return formerByAdvertiser;
  }

  /**
   * Works like {@link #listEntries} without waiting for peers, so it can miss an upload during
   * which this node was unreachable.
   */
  public List<AdvertiserEntry> listLocalEntries(Predicate<Long> isVisible)
      throws IOException, InterruptedException {
    return readSummaries(documents.listLocally(DOCUMENT_KIND, null), isVisible);
  }

  /**
   * Returns the advertisers that have an entry, with the consistency of {@link #listLocalEntries}.
   *
   * @param advertiser restricts the result to this one, unless it is null
   */
  public List<Long> listLocalAdvertisers(@Nullable Long advertiser)
      throws IOException, InterruptedException {
    return documents
        .listLocally(DOCUMENT_KIND, advertiser == null ? null : advertiser.toString())
        .stream()
        .map(revision -> Long.parseLong(revision.name()))
        .toList();
  }

  /** Returns this node's entry of advertiser without any name, even before it has caught up. */
  @Nullable AdvertiserEntry findLocalEntry(long advertiser)
      throws IOException, InterruptedException {
    DocumentId revision =
        documents.findStoredRevision(DOCUMENT_KIND, Long.toString(advertiser)).orElse(null);
    return revision == null ? null : readSummary(revision, null).entry();
  }

  /** Passes this node's names in dimensions of a listed advertiser to visitor. */
  public void visitNames(long advertiser, Set<Dimension> dimensions, NameVisitor visitor)
      throws IOException, InterruptedException {
    DocumentId revision = findRevision(Long.toString(advertiser));
    String name =
        dimensions.contains(Dimension.ADVERTISER)
            ? readName(readSummary(revision, null), null)
            : null;
    if (name != null) {
      visitor.visitName(Dimension.ADVERTISER, advertiser, name);
    }
    if (!dimensions.equals(Set.of(Dimension.ADVERTISER))) {
      try (InputStream content = openRevision(revision)) {
        EntryParser.visitAdNames(content, dimensions, visitor);
      }
    }
  }

  /** Returns the new history of each advertiser whose currency entries change or remove. */
  private Map<String, FormerCurrencies> planFormerCurrencies(
      DocumentSnapshot snapshot,
      List<AdvertiserEntry> entries,
      List<AdvertiserEntry> storedEntries,
      CurrencyChange change)
      throws IOException, InterruptedException {
    Map<String, AdvertiserEntry> entriesById = new HashMap<>();
    entries.forEach(entry -> entriesById.put(entry.id(), entry));
    Map<Long, FormerCurrencies> storedFormer =
        change instanceof CurrencyChange.From
            ? readFormerCurrencies(snapshot.listIds(FormerCurrencies.DOCUMENT_KIND))
            : Map.of();
    Map<String, FormerCurrencies> formerById = new HashMap<>();
    for (AdvertiserEntry stored : storedEntries) {
      String currency = Objects.requireNonNull(entriesById.get(stored.id())).currency();
      if (stored.currency() == null
          || stored.currency().equals(currency)
          || change instanceof CurrencyChange.Relabel) {
        continue;
      }
      if (!(change instanceof CurrencyChange.From from)) {
        throw new ServiceException(
            ErrorCategory.CONFLICT,
            "currency_changed",
            "advertiser=%s has currency=%s, but the upload has currency=%s. Nothing was stored. Set currency_from (--currency-from) to the time from which its events have the new currency. If the stored one was a mistake, relabel_unbilled=true (--relabel-unbilled) relabels its unbilled amounts without converting them."
                .formatted(stored.id(), stored.currency(), currency));
      }
      formerById.put(
          stored.id(),
          storedFormer
              .getOrDefault(Long.parseLong(stored.id()), FormerCurrencies.NONE)
              .endAt(from.time().asTimeMs(Zone.of(getZoneId(stored))), stored.currency()));
    }
    if (change instanceof CurrencyChange.From from && formerById.isEmpty()) {
      checkRepeatsChange(storedEntries, storedFormer, from);
    }
    return formerById;
  }

  /** Throws unless an entry has a change at that time, which the upload would otherwise ignore. */
  private static void checkRepeatsChange(
      List<AdvertiserEntry> storedEntries,
      Map<Long, FormerCurrencies> storedFormer,
      CurrencyChange.From from) {
    for (AdvertiserEntry stored : storedEntries) {
      if (storedFormer
          .getOrDefault(Long.parseLong(stored.id()), FormerCurrencies.NONE)
          .currenciesByEndMs()
          .containsKey(from.time().asTimeMs(Zone.of(getZoneId(stored))))) {
        return;
      }
    }
    throw new ServiceException(
        ErrorCategory.CONFLICT,
        "currency_unchanged",
        "currency_from=%s would have no effect, because the upload changes no stored currency. Nothing was stored. To move a change, upload the former currency from the earlier of the two times, and then the new one."
            .formatted(from.time().node().asText()));
  }

  /** Returns the new history of each advertiser whose time zone entries change. */
  private Map<String, FormerZones> planFormerZones(
      DocumentSnapshot snapshot,
      List<AdvertiserEntry> entries,
      List<AdvertiserEntry> storedEntries,
      long rawFloorMs)
      throws IOException {
    Map<String, String> zonesById = new HashMap<>();
    storedEntries.forEach(stored -> zonesById.put(stored.id(), getZoneId(stored)));
    Map<String, FormerZones> formerById = new HashMap<>();
    for (AdvertiserEntry entry : entries) {
      String formerZone = zonesById.getOrDefault(entry.id(), DEFAULT_ZONE_ID);
      if (!formerZone.equals(getZoneId(entry))) {
        DocumentId revision = snapshot.findRevision(FormerZones.DOCUMENT_KIND, entry.id());
        byte[] content = revision == null ? null : documents.readContent(snapshot, revision);
        formerById.put(entry.id(), FormerZones.decode(content).addZone(rawFloorMs, formerZone));
      }
    }
    return formerById;
  }

  private static String getZoneId(AdvertiserEntry entry) {
    return Objects.requireNonNullElse(entry.timeZone(), DEFAULT_ZONE_ID);
  }

  private DocumentId findRevision(String id) throws IOException {
    return documents
        .findStoredRevision(DOCUMENT_KIND, id)
        .orElseThrow(() -> new IOException("This node has lost the entry of advertiser=" + id));
  }

  private InputStream openRevision(DocumentId revision) throws IOException, InterruptedException {
    InputStream content = documents.openLocalContent(revision);
    return content == null ? openEntry(Long.parseLong(revision.name())) : content;
  }

  /** Without a snapshot, it reads the successor of a revision that has been replaced. */
  private AdvertiserEntry parseSummary(DocumentId revision, @Nullable DocumentSnapshot snapshot)
      throws IOException, InterruptedException {
    try (InputStream content =
        snapshot == null ? openRevision(revision) : documents.openContent(snapshot, revision)) {
      return EntryParser.parseSummary(content);
    }
  }

  private @Nullable String readName(Summary summary, @Nullable DocumentSnapshot snapshot)
      throws IOException, InterruptedException {
    return summary.hasLongName()
        ? parseSummary(summary.revision(), snapshot).name()
        : summary.shortName();
  }

  private Summary readSummary(DocumentId revision, @Nullable DocumentSnapshot snapshot)
      throws IOException, InterruptedException {
    Summary summary = summariesById.get(revision.name());
    if (summary == null || !summary.revision().equals(revision)) {
      AdvertiserEntry entry = parseSummary(revision, snapshot);
      boolean hasLongName = entry.name() != null && entry.name().length() > MAX_CACHED_NAME_LENGTH;
      summary =
          new Summary(
              revision, entry.replaceNames(null), hasLongName ? null : entry.name(), hasLongName);
      // Otherwise the content may be that of the successor.
      if (documents
          .findStoredRevision(DOCUMENT_KIND, revision.name())
          .equals(Optional.of(revision))) {
        summariesById.put(revision.name(), summary);
      }
    }
    return summary;
  }

  private List<AdvertiserEntry> readSummaries(List<DocumentId> revisions, Predicate<Long> isVisible)
      throws IOException, InterruptedException {
    List<AdvertiserEntry> entries = new ArrayList<>();
    for (DocumentId revision : revisions) {
      if (isVisible.test(Long.parseLong(revision.name()))) {
        entries.add(readSummary(revision, null).entry());
      }
    }
    return entries;
  }
}
