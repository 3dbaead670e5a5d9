package com.caravel.adrollup.store.archive;

import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.StateFile;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks each archived file of a store once per {@code archive_scrub_interval}, at a point of the
 * interval that its id selects, so the requests are spread evenly. Steps must not overlap.
 */
public final class ArchiveScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveScrubber.class);
  private static final StateFile<Progress> FILE =
      new StateFile<>("archive-scrub", 1, Progress.class);
  private static final long RECHECK_INTERVAL_MS = 300_000;

  /**
   * The wall time up to which all due files were checked, and those that were missing or corrupt.
   */
  record Progress(long cursorMs, List<ArchiveId> corruptIds) {}

  private final NodeEnvironment environment;
  private final Predicate<ArchiveId> verifier;
  private volatile @Nullable Progress progress;
  private long nextRecheckMs = Long.MIN_VALUE;

  ArchiveScrubber(NodeEnvironment environment, Predicate<ArchiveId> verifier) {
    this.environment = environment;
    this.verifier = verifier;
  }

  /** Verifies the file of ids that is due first, and returns whether one was due. Blocks. */
  public boolean runStep(List<ArchiveId> ids) throws IOException {
    long intervalMs = Math.max(1, environment.settings().getMillis(ArchiveSettings.SCRUB_INTERVAL));
    long nowMs = environment.clock().getWallTimeMs();
    Progress previous = loadProgress(nowMs);
    // The limits keep a long downtime or a wrong clock from costing more than one pass.
    long startMs = Math.clamp(previous.cursorMs(), nowMs - intervalMs, nowMs) + 1;
    ToLongFunction<ArchiveId> dueTimeMs =
        id -> startMs + Math.floorMod((id.number() >>> 1) - startMs, intervalMs);
    long endMs = ids.stream().mapToLong(dueTimeMs).reduce(nowMs, Math::min);
    List<ArchiveId> dueIds = ids.stream().filter(id -> dueTimeMs.applyAsLong(id) <= endMs).toList();

    Set<ArchiveId> corruptIds = new LinkedHashSet<>(previous.corruptIds());
    corruptIds.retainAll(new HashSet<>(ids));
    if (environment.clock().getMonotonicMs() >= nextRecheckMs) {
      corruptIds.removeIf(verifier);
      nextRecheckMs = environment.clock().getMonotonicMs() + RECHECK_INTERVAL_MS;
    }
    dueIds.forEach(corruptIds::remove);
    dueIds.stream().filter(verifier.negate()).forEach(corruptIds::add);
    Progress next = new Progress(endMs, List.copyOf(corruptIds));
    progress = next;
    if (!dueIds.isEmpty()) {
      FILE.write(environment.disk(), next);
    }
    return !dueIds.isEmpty();
  }

  /** Returns how many of files were missing or corrupt when they were last checked. Thread-safe. */
  int countCorruptFiles(List<ArchivedFile> files) {
    Progress current = progress;
    Set<ArchiveId> corruptIds = new HashSet<>(current == null ? List.of() : current.corruptIds());
    return (int) files.stream().map(ArchivedFile::id).filter(corruptIds::contains).count();
  }

  private Progress loadProgress(long nowMs) throws IOException {
    Progress current = progress;
    try {
      current = current == null ? FILE.read(environment.disk()) : current;
    } catch (CorruptFileException e) {
      LOG.warn("The archive's scrub starts again: {}", e.getMessage());
    }
    return current == null ? new Progress(nowMs, List.of()) : current;
  }
}
