package com.caravel.adrollup.backup;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.replica.Replica;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.archive.ArchiveRepository;
import com.caravel.adrollup.store.archive.ArchiveSettings;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.Threads;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the days that refer to archived files which the cleanup has deleted, as those of an old
 * disk can, and has the replica copy them from a peer. A day counts as damaged only if a ready peer
 * has it without a missing file, so an unmounted share causes no futile repair.
 */
public final class StaleReferenceMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StaleReferenceMonitor.class);
  private static final long POLL_INTERVAL_MS = 1_000;
  private static final long LISTING_INTERVAL_MS = 10_000;
  private static final long REQUEST_TIMEOUT_MS = 10_000;
  private static final Endpoint<Empty, ArchivedDays> LIST_DAYS =
      new Endpoint<>("backup.list_archived_days", Empty.class, ArchivedDays.class, Access.CENTRAL);

  record ArchivedDays(Map<Long, List<ArchiveId>> idsByDay) {}

  private final NodeEnvironment environment;
  private final Replica replica;
  private final Thread thread;
  private volatile boolean closed;

  /** The files that existed while this replica referred to them, which keeps them. */
  private Set<ArchiveId> checkedIds = Set.of();

  private String checkedUrl = "";

  public StaleReferenceMonitor(NodeEnvironment environment, Replica replica) {
    this.environment = environment;
    this.replica = replica;
    thread =
        environment
            .threads()
            .createFactory("archive-references", Threads.Kind.COMPUTING)
            .newThread(this::runSchedule);
  }

  public void start() {
    environment
        .rpc()
        .register(LIST_DAYS, (_, _) -> CompletableFuture.completedFuture(Message.of(listDays())));
    thread.start();
  }

  @Override
  public void close() {
    closed = true;
    thread.interrupt();
  }

  private ArchivedDays listDays() {
    if (!replica.getStatus().ready()) {
      throw ServiceException.unavailable(
          "replica_catching_up",
          "node=%s is not ready".formatted(environment.nodeName()),
          LISTING_INTERVAL_MS);
    }
    return new ArchivedDays(replica.getStore().listArchivedDays());
  }

  private void runSchedule() {
    try {
      while (!closed && replica.getStatus().store() == null) {
        environment.threads().sleep(POLL_INTERVAL_MS);
      }
      while (!closed) {
        try {
          checkReferences();
        } catch (IOException | RuntimeException e) {
          LOGGER.debug("The check of archive references failed, and will be repeated", e);
        }
        environment.threads().sleep(LISTING_INTERVAL_MS);
      }
    } catch (InterruptedException e) {
      LOGGER.debug("Stopped the check of archive references", e);
    }
  }

  private void checkReferences() throws IOException, InterruptedException {
    Topology topology = environment.topology();
    String url = topology.settings().get(ArchiveSettings.URL);
    if (!url.equals(checkedUrl)) {
      checkedUrl = url;
      checkedIds = Set.of();
    }
    Map<Long, List<ArchiveId>> idsByDay = new HashMap<>(replica.getStore().listArchivedDays());
    Set<ArchiveId> ids = new HashSet<>();
    idsByDay.values().forEach(ids::addAll);
    if (checkedIds.containsAll(ids)) {
      checkedIds = ids;
      return;
    }
    ArchiveRepository archive = new ClusterStorage(topology).openArchive();
    Set<ArchiveId> storedIds = new HashSet<>(archive.listFiles(ArchiveRepository.Use.ARCHIVE));
    ids.retainAll(storedIds);
    checkedIds = ids;
    idsByDay.values().removeIf(storedIds::containsAll);
    String nodeName = environment.nodeName();
    for (String peer : environment.topology().getShardOfNode(nodeName).getPeers(nodeName)) {
      if (!idsByDay.isEmpty()) {
        reportReplaceableDays(peer, idsByDay, storedIds);
      }
    }
  }

  private void reportReplaceableDays(
      String peer, Map<Long, List<ArchiveId>> idsByDay, Set<ArchiveId> storedIds)
      throws InterruptedException {
    ArchivedDays peerDays;
    try {
      peerDays =
          Futures.await(
                  environment
                      .rpc()
                      .call(peer, Lane.BACKLOG, LIST_DAYS, Empty.MESSAGE, REQUEST_TIMEOUT_MS))
              .body();
    } catch (RuntimeException e) {
      LOGGER.debug("node={} did not list its archived days", peer, e);
      return;
    }
    Map<Long, List<ArchiveId>> currentIdsByDay = replica.getStore().listArchivedDays();
    idsByDay.forEach(
        (dayStartMs, ids) -> {
          if (ids.equals(currentIdsByDay.get(dayStartMs))
              && storedIds.containsAll(peerDays.idsByDay().getOrDefault(dayStartMs, List.of()))) {
            replica
                .getStore()
                .reportWrongRows(
                    dayStartMs,
                    "the archive lacks one of %s, which node=%s does not need"
                        .formatted(ids, peer));
          }
        });
  }
}
