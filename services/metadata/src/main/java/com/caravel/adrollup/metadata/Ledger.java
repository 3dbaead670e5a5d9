package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.settings.LineageSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An append-only list of short texts in the {@link MetadataLog}. Thread-safe; methods block.
 *
 * <p>Each entry is a document, named by its sequence number, whose version is the topology version
 * of its append. That gives its lineage, by which the ledgers of two lineages merge after a
 * mistaken takeover. See journal/statement-chains.md.
 */
public final class Ledger {
  public static final String DOCUMENT_KIND = "ledger";

  /** Immutable copies of entries that another lineage has replaced, named SEQUENCE-DIGEST. */
  public static final String DISPLACED_KIND = "displaced-ledger";

  /**
   * The id in the entry with which earlier releases fenced an empty ledger. No statement has it.
   */
  public static final String NO_OP_ID = "none";

  private static final int DISPLACED_NAME_DIGEST_LENGTH = 32;

  private final DocumentStore documents;
  private final Map<String, String> entriesByDigest = new ConcurrentHashMap<>();

  public Ledger(DocumentStore documents) {
    this.documents = documents;
  }

  /** Returns the entries of snapshot, oldest first. */
  public List<String> listEntries(DocumentSnapshot snapshot) throws IOException {
    List<DocumentId> ids = dropAbandoned(snapshot.listIds(DOCUMENT_KIND));
    int count = countConsecutive(ids);
    if (count < ids.size()) {
      throw MetadataProtocol.createUnavailableError(
          "The ledger lacks the entry with sequence=" + (count + 1));
    }
    return readEntries(ids, id -> documents.readContent(snapshot, id));
  }

  /** Returns the entries that this node has, up to the first gap. It asks no other node. */
  public List<String> listLocalEntries() throws IOException {
    List<DocumentId> ids = dropAbandoned(documents.listLocalDocuments(DOCUMENT_KIND));
    return readEntries(ids.subList(0, countConsecutive(ids)), documents::readLocalContent);
  }

  /**
   * Returns, oldest first, the entries that the ledger lacked when it continued: those of earlier
   * lineages, and those of a node that imported late. The caller decides which to append again.
   */
  public List<String> listDisplacedEntries(DocumentSnapshot snapshot) throws IOException {
    return readEntries(
        selectDisplaced(snapshot.listIds(DOCUMENT_KIND), snapshot.listIds(DISPLACED_KIND)),
        id -> documents.readContent(snapshot, id));
  }

  /** Returns the displaced entries that this node has. It asks no other node. */
  public List<String> listLocalDisplacedEntries() throws IOException {
    return readEntries(
        selectDisplaced(
            documents.listLocalDocuments(DOCUMENT_KIND),
            documents.listLocalDocuments(DISPLACED_KIND)),
        documents::readLocalContent);
  }

  /**
   * Appends entry directly after the entries of snapshot, and commits attachments with it.
   *
   * @return false if the ledger or the topology has changed since snapshot
   */
  public boolean appendEntry(DocumentSnapshot snapshot, String entry, List<Revision> attachments)
      throws IOException, InterruptedException {
    int sequence = dropAbandoned(snapshot.listIds(DOCUMENT_KIND)).size() + 1;
    String name = String.format(Locale.ROOT, "%010d", sequence);
    List<Revision> revisions = new ArrayList<>(attachments);
    revisions.add(
        Revision.create(
            DOCUMENT_KIND,
            name,
            snapshot.getTopology().version(),
            entry.getBytes(StandardCharsets.UTF_8)));
    DocumentId abandoned = snapshot.findRevision(DOCUMENT_KIND, name);
    if (abandoned != null && isDisplacedBy(abandoned, revisions.getLast().getId())) {
      revisions.add(
          new Revision(createDisplacedId(abandoned), documents.readContent(snapshot, abandoned)));
    }
    return documents.commitRevisions(
        snapshot, List.of(DOCUMENT_KIND, DISPLACED_KIND, LogHead.TOPOLOGY), revisions);
  }

  /** Returns whether revision is an entry that successor, of a later lineage, differs from. */
  public static boolean isDisplacedBy(DocumentId revision, DocumentId successor) {
    return revision.kind().equals(DOCUMENT_KIND)
        && getLineage(revision.version()) < getLineage(successor.version())
        && !revision.digest().equals(successor.digest());
  }

  /** Returns the id under which {@link #listDisplacedEntries} finds the entry revision. */
  public static DocumentId createDisplacedId(DocumentId revision) {
    String digest = revision.digest();
    String name = revision.name() + '-' + digest.substring(0, DISPLACED_NAME_DIGEST_LENGTH);
    return new DocumentId(DISPLACED_KIND, name, 0, digest);
  }

  /** Returns the suffix of revisions, which are in sequence order, that a later lineage lacked. */
  public static List<DocumentId> selectAbandoned(List<DocumentId> revisions) {
    return revisions.subList(dropAbandoned(revisions).size(), revisions.size());
  }

  private static List<DocumentId> selectDisplaced(
      List<DocumentId> revisions, List<DocumentId> displacedCopies) {
    List<DocumentId> ids = new ArrayList<>(displacedCopies);
    ids.addAll(selectAbandoned(revisions));
    ids.sort(Comparator.comparing(DocumentId::name));
    return ids;
  }

  /**
   * Ends the list before an entry of an earlier lineage than its predecessor's. The later lineage
   * lacked it, so it may conflict with that lineage's entries.
   */
  private static List<DocumentId> dropAbandoned(List<DocumentId> ids) {
    for (int index = 1; index < ids.size(); index++) {
      if (getLineage(ids.get(index).version()) < getLineage(ids.get(index - 1).version())) {
        return ids.subList(0, index);
      }
    }
    return ids;
  }

  private static int countConsecutive(List<DocumentId> ids) {
    int count = 0;
    while (count < ids.size() && Integer.parseInt(ids.get(count).name()) == count + 1) {
      count++;
    }
    return count;
  }

  private static long getLineage(long topologyVersion) {
    return topologyVersion / LineageSettings.VERSIONS_PER_LINEAGE;
  }

  private interface EntryReader {
    /** Returns null if the revision has been replaced since it was listed. */
    byte @Nullable [] readContent(DocumentId id) throws IOException;
  }

  private List<String> readEntries(List<DocumentId> ids, EntryReader reader) throws IOException {
    List<String> entries = new ArrayList<>();
    for (DocumentId id : ids) {
      String entry = entriesByDigest.get(id.digest());
      if (entry == null) {
        byte[] content = reader.readContent(id);
        if (content == null) {
          throw MetadataProtocol.createUnavailableError(
              "The ledger entry with sequence=%s is being replaced".formatted(id.name()));
        }
        entry = new String(content, StandardCharsets.UTF_8);
        entriesByDigest.put(id.digest(), entry);
      }
      entries.add(entry);
    }
    return entries;
  }
}
