package com.caravel.adrollup.store.archive;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.store.ArchiveId;
import com.caravel.adrollup.store.ArchiveStatus;
import com.caravel.adrollup.transport.CorruptFileException;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.MemoryBudget;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.ObjectStorage;
import com.caravel.adrollup.transport.WorkerPool;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One store's access to the {@link ArchiveRepository}. Thread-safe. Reads and writes block, so
 * callers that can reach them use {@link WorkerPool#ARCHIVE}.
 *
 * <p>Once the storage has failed to answer, every request fails at once with {@value #UNAVAILABLE}
 * until a background probe succeeds. An outage therefore occupies threads for one timeout only.
 */
public final class Archive {
  /** The code of every failure. */
  public static final String UNAVAILABLE = "archive_unavailable";

  private static final Logger LOG = LoggerFactory.getLogger(Archive.class);
  private static final long PROBE_INTERVAL_MS = 1_000;
  private static final long RETRY_DELAY_MS = 5_000;
  private static final long ERROR_REPORT_DURATION_MS = 60_000;

  /** The part of {@link MemoryBudget#BACKUPS} for the scrub's streams, which hold one part each. */
  public static final long SCRUB_BYTES =
      Math.min(MemoryBudget.BACKUPS.getBytes() / 3, 8L * FileObjects.PART_BYTES);

  private static final int SCRUB_STREAM_COUNT =
      (int) Math.max(1, SCRUB_BYTES / FileObjects.PART_BYTES);

  private interface Request<T> {
    T execute(ArchiveRepository repository) throws IOException;
  }

  private record Failure(String description, long timeMs) {}

  private final class ScrubVerifier implements ArchiveScrubber.Verifier {
    @Override
    public OptionalLong verifyFile(ArchiveId id, long minPeerTimeMs, PartScheduler scheduler) {
      return sendRequest(repository -> scrubFile(repository, id, minPeerTimeMs, scheduler));
    }

    @Override
    public int getStreamCount() {
      return sendRequest(
          repository -> repository.storage().benefitsFromConcurrency() ? SCRUB_STREAM_COUNT : 1);
    }
  }

  private final NodeEnvironment environment;
  private final ObjectStorage.Factory storageFactory;
  private final ArchiveScrubber scrubber;
  private final PageCache cache = new PageCache();
  private final Map<ArchiveId, Integer> referenceCounts = new ConcurrentHashMap<>();
  private final AtomicBoolean unreachable = new AtomicBoolean();
  private final AtomicLong readBytes = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private volatile @Nullable Failure lastFailure;

  public Archive(NodeEnvironment environment, ObjectStorage.Factory storageFactory) {
    this.environment = environment;
    this.storageFactory = storageFactory;
    scrubber = new ArchiveScrubber(environment, new ScrubVerifier());
  }

  public ArchiveScrubber getScrubber() {
    return scrubber;
  }

  /** Returns whether failure, which may be wrapped, is one of the archive. */
  public static boolean isArchiveFailure(Throwable failure) {
    return Futures.unwrap(failure) instanceof ServiceException error
        && error.getCode().equals(UNAVAILABLE);
  }

  /**
   * Uploads what the archive lacks of a file, verifies the result unless this node has already, and
   * returns the nodes that have verified it. The caller must hold a reference to id.
   *
   * @param corruptionHandler runs if copy does not have the hash of id
   */
  public List<String> storeFile(
      ArchiveId.WholeFile id, FileObjects.LocalCopy copy, Runnable corruptionHandler) {
    return sendRequest(
        repository -> {
          try {
            repository.storeFile(id, ArchiveRepository.Use.ARCHIVE, copy, PartScheduler.SEQUENTIAL);
          } catch (CorruptFileException e) {
            corruptionHandler.run();
            throw e;
          }
          verifyOnce(repository.getObjects(id));
          return repository.getObjects(id).listVerifiers();
        });
  }

  /** Verifies a file that a peer has uploaded, unless this node has already. */
  public boolean verifyUpload(ArchiveId.WholeFile id) {
    return sendRequest(repository -> verifyOnce(repository.getObjects(id)));
  }

  /** Copies length verified bytes from offset of file to the start of target. */
  public void readRange(ArchivedFile file, long offset, byte[] target, int length) {
    for (int copiedBytes = 0; copiedBytes < length; ) {
      long position = offset + copiedBytes;
      byte[] page = getPage(file, (int) (position / ArchivedFile.PAGE_BYTES));
      int start = (int) (position % ArchivedFile.PAGE_BYTES);
      int byteCount = Math.min(length - copiedBytes, ArchivedFile.PAGE_BYTES - start);
      System.arraycopy(page, start, target, copiedBytes, byteCount);
      copiedBytes += byteCount;
    }
  }

  /** Throws unless id was archived at the present location. */
  public void checkArchived(ArchiveId id) {
    var _ =
        sendRequest(
            repository -> {
              repository.checkArchived(id);
              return true;
            });
  }

  public void addReference(ArchiveId id) {
    referenceCounts.merge(id, 1, Integer::sum);
  }

  public void removeReference(ArchiveId id) {
    referenceCounts.computeIfPresent(id, (_, count) -> count == 1 ? null : count - 1);
  }

  /** Returns the ids of all open files, pinned old versions included, and of running uploads. */
  public List<ArchiveId> listReferences() {
    return List.copyOf(referenceCounts.keySet());
  }

  /** Returns whether background work should use the archive, as it has not just failed. */
  public boolean isHealthy() {
    return findError(RETRY_DELAY_MS) == null;
  }

  public ArchiveStatus createStatus(List<ArchivedFile> files) {
    return new ArchiveStatus(
        files.stream().mapToLong(ArchivedFile::sizeBytes).sum(),
        readBytes.get(),
        failureCount.get(),
        scrubber.countCorruptFiles(files),
        scrubber.computeMaxAgeMs(files),
        environment.settings().getMillis(ArchiveSettings.SCRUB_INTERVAL),
        findError(ERROR_REPORT_DURATION_MS));
  }

  private boolean verifyOnce(FileObjects objects) throws IOException {
    String nodeName = environment.nodeName();
    boolean isIntact =
        objects.listVerifiers().contains(nodeName) || objects.recordVerification(nodeName);
    if (!isIntact) {
      LOG.error("An object under {} is missing or corrupt", objects.directory());
    }
    return isIntact;
  }

  private OptionalLong scrubFile(
      ArchiveRepository repository, ArchiveId id, long minPeerTimeMs, PartScheduler scheduler)
      throws IOException {
    var scrub = new FileListing.Scrub(environment.clock().getWallTimeMs(), environment.nodeName());
    if (id instanceof ArchiveId.WholeFile file
        && !LineageState.read(environment.settings()).isDrill()) {
      FileObjects objects = repository.getObjects(file);
      OptionalLong timeMs = objects.scrubFile(scrub, minPeerTimeMs, scheduler);
      if (timeMs.isEmpty()) {
        LOG.error("An object under {} is missing or corrupt", objects.directory());
      }
      return timeMs;
    }
    try {
      repository.verifyFile(id, scheduler);
      return OptionalLong.of(scrub.timeMs());
    } catch (NoSuchFileException | CorruptFileException e) {
      LOG.error("An object of archive_id={} is missing or corrupt: {}", id, e.toString());
      return OptionalLong.empty();
    }
  }

  private byte[] getPage(ArchivedFile file, int pageIndex) {
    PageCache.Key key = new PageCache.Key(file.id(), pageIndex);
    byte[] page = cache.findPage(key);
    if (page == null) {
      page = sendRequest(repository -> repository.readPage(file, pageIndex));
      readBytes.addAndGet(page.length);
      cache.addPage(key, page);
    }
    return page;
  }

  private <T> T sendRequest(Request<T> request) {
    if (!unreachable.get()) {
      try {
        return request.execute(openRepository());
      } catch (NoSuchFileException
          | CorruptFileException
          | EOFException
          | ObjectStorage.ThrottledException e) {
        // The storage answers, so other requests can succeed.
        recordFailure(e);
      } catch (IOException | UncheckedIOException e) {
        recordFailure(e);
        if (unreachable.compareAndSet(false, true)) {
          scheduleProbe();
        }
      }
    }
    // Clients see this message, so it names neither the storage nor an object.
    throw ServiceException.unavailable(
        UNAVAILABLE,
        "node=%s cannot access the archive of old raw events".formatted(environment.nodeName()),
        RETRY_DELAY_MS);
  }

  private ArchiveRepository openRepository() throws IOException {
    String url = environment.settings().get(ArchiveSettings.URL);
    if (url.isEmpty()) {
      throw new IOException("archive_url is empty, but the store has archived rows");
    }
    return new ArchiveRepository(
        storageFactory.openStorage(url), environment.topology().getStorageClusterId());
  }

  private void scheduleProbe() {
    EventLoop loop = environment.loop();
    loop.schedule(
        PROBE_INTERVAL_MS,
        () -> loop.haltOnFailure(loop.offload(WorkerPool.ARCHIVE, this::probeStorage)));
  }

  private boolean probeStorage() {
    try {
      openRepository().checkReachable();
      unreachable.set(false);
      return true;
    } catch (IOException | UncheckedIOException e) {
      failureCount.incrementAndGet();
      scheduleProbe();
      return false;
    }
  }

  private void recordFailure(Exception failure) {
    if (isHealthy()) {
      LOG.warn("A request to the archive failed: {}", failure.toString());
    }
    failureCount.incrementAndGet();
    lastFailure = new Failure(failure.toString(), environment.clock().getMonotonicMs());
  }

  private @Nullable String findError(long maxAgeMs) {
    Failure failure = lastFailure;
    return failure != null
            && (unreachable.get()
                || environment.clock().getMonotonicMs() - failure.timeMs() < maxAgeMs)
        ? failure.description()
        : null;
  }
}
