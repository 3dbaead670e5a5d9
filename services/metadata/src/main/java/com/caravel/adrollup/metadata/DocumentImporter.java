package com.caravel.adrollup.metadata;

import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves this node's documents from outside the log into it: those of an earlier release, of a
 * restore, of an earlier lineage's log, and the {@link LocalDocuments} that it wrote itself. Every
 * step can be repeated. Event loop only.
 *
 * <p>Until the log is {@link LogHead#migrated}, the highest revision of each document wins, and no
 * request reads through the quorum. A node that imports later replaces no document but its own, and
 * its ledger entries become displaced ones, which are appended only if they bill nothing twice.
 */
final class DocumentImporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DocumentImporter.class);
  private static final int MAX_CHUNK_BYTES = 16 << 20;
  private static final int MAX_CHUNK_REVISIONS = 50_000;

  private final NodeEnvironment environment;
  private final MetadataReplica replica;
  private final SegmentFiles files;
  private final LocalDocuments localDocuments;
  private final MetadataClient client;
  private final Runnable readGuard;

  DocumentImporter(
      NodeEnvironment environment,
      MetadataReplica replica,
      SegmentFiles files,
      LocalDocuments localDocuments,
      MetadataClient client,
      Runnable readGuard) {
    this.environment = environment;
    this.replica = replica;
    this.files = files;
    this.localDocuments = localDocuments;
    this.client = client;
    this.readGuard = readGuard;
  }

  CompletableFuture<?> importDocuments() {
    MetadataReplica.View view = replica.getView();
    if (view.head().hasImported(environment.nodeName())
        && localDocuments.isEmpty()
        && view.unimported().getSegments().isEmpty()) {
      return CompletableFuture.allOf();
    }
    if (view.head().migrated()
        && view.unimported().getSegments().isEmpty()
        && !localDocuments.hasOtherName(environment.nodeName())) {
      return importOwnDocuments(view);
    }
    return Futures.repeatWhile(
        environment.loop(), () -> client.readCommitted().thenCompose(this::importNextChunk));
  }

  /** No other node writes them, so they need no read, and cannot conflict. */
  private CompletableFuture<?> importOwnDocuments(MetadataReplica.View view) {
    readGuard.run();
    List<DocumentId> localIds =
        localDocuments.listIds("").stream()
            .filter(id -> id.name().equals(environment.nodeName()))
            .toList();
    return environment
        .loop()
        .offload(WorkerPool.DISK, () -> planChunk(view, localIds))
        .thenCompose(
            revisions ->
                revisions.isEmpty()
                    ? finishImport(view, localIds)
                    : client
                        .prepareWrite(0, List.of(), revisions)
                        .thenCompose(client::submitChange));
  }

  /** Returns whether another step follows. */
  private CompletableFuture<Boolean> importNextChunk(MetadataReplica.View view) {
    // This follows the read, so it is for the lineage of view or a later one.
    readGuard.run();
    List<DocumentId> localIds = localDocuments.listIds("");
    return environment
        .loop()
        .offload(WorkerPool.DISK, () -> planChunk(view, localIds))
        .thenCompose(
            revisions ->
                revisions.isEmpty() ? finishImport(view, localIds) : writeChunk(view, revisions));
  }

  private CompletableFuture<Boolean> writeChunk(
      MetadataReplica.View view, List<Revision> revisions) {
    List<String> readSubjects =
        Stream.concat(
                Stream.of(LogHead.MIGRATION),
                revisions.stream().map(revision -> revision.getId().kind()))
            .distinct()
            .toList();
    return client
        .prepareWrite(view.head().index(), readSubjects, revisions)
        .thenCompose(client::submitChange)
        .thenApply(_ -> true);
  }

  private CompletableFuture<Boolean> finishImport(
      MetadataReplica.View view, List<DocumentId> localIds) {
    if (!view.head().hasImported(environment.nodeName())) {
      return client
          .submitChange(new Change.FinishImport(view.head().index(), environment.nodeName()))
          .thenApply(_ -> true);
    }
    return replica
        .dropUnimported(view.unimported())
        .thenCompose(
            _ ->
                environment
                    .loop()
                    .offload(
                        WorkerPool.DISK,
                        () -> {
                          localDocuments.deleteRevisions(localIds);
                          return false;
                        }));
  }

  private List<Revision> planChunk(MetadataReplica.View view, List<DocumentId> localIds)
      throws IOException {
    List<DocumentId> sourceIds = new ArrayList<>(localIds);
    view.unimported().getKinds().forEach(kind -> sourceIds.addAll(view.unimported().listIds(kind)));

    // No ledger entry precedes its statement.
    sourceIds.sort(Comparator.comparing(id -> id.kind().endsWith(Ledger.DOCUMENT_KIND)));
    // One revision of each document, so that the next chunk compares another with it.
    Map<String, Revision> revisionsByKey = new LinkedHashMap<>();
    long byteCount = 0;
    for (DocumentId sourceId : sourceIds) {
      DocumentId stored = view.documents().findRevision(sourceId.kind(), sourceId.name());
      DocumentId targetId = selectTargetId(sourceId, stored, view.head().migrated());
      if (targetId == null
          || revisionsByKey.containsKey(targetId.getKey())
          || !targetId.supersedes(
              view.documents().findRevision(targetId.kind(), targetId.name()))) {
        continue;
      }
      byte[] content = readSourceContent(view, sourceId);
      if (content == null) {
        continue;
      }
      revisionsByKey.put(targetId.getKey(), new Revision(targetId, content));
      if (stored != null && Ledger.isDisplacedBy(stored, targetId) && targetId.equals(sourceId)) {
        DocumentId displacedId = Ledger.createDisplacedId(stored);
        Segment.Location location = Objects.requireNonNull(view.documents().findLocation(stored));
        revisionsByKey.put(
            displacedId.getKey(), new Revision(displacedId, files.readContent(location)));
      }
      byteCount += content.length;
      if (byteCount >= MAX_CHUNK_BYTES || revisionsByKey.size() >= MAX_CHUNK_REVISIONS) {
        break;
      }
    }
    return List.copyOf(revisionsByKey.values());
  }

  /** Returns the id under which the log takes sourceId unless it has a newer revision, or null. */
  private @Nullable DocumentId selectTargetId(
      DocumentId sourceId, @Nullable DocumentId stored, boolean isLate) {
    if (!isLate || sourceId.name().equals(environment.nodeName())) {
      return stored != null && Ledger.isDisplacedBy(sourceId, stored)
          ? Ledger.createDisplacedId(sourceId)
          : sourceId;
    } else if (!sourceId.kind().equals(Ledger.DOCUMENT_KIND)) {
      return stored == null ? sourceId : null;
    }
    return stored != null && stored.digest().equals(sourceId.digest())
        ? null
        : Ledger.createDisplacedId(sourceId);
  }

  /** Returns null for a corrupt revision, of which other nodes have copies. */
  private byte @Nullable [] readSourceContent(MetadataReplica.View view, DocumentId id)
      throws IOException {
    Segment.Location location = view.unimported().findLocation(id);
    try {
      return location == null ? localDocuments.readContent(id) : files.readContent(location);
    } catch (IOException e) {
      if (!SegmentFiles.isCorruption(e)) {
        throw e;
      }
      LOGGER.error("This node does not import its copy of document={}: {}", id, e.toString());
      return null;
    }
  }
}
