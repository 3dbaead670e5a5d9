package com.caravel.adrollup.store;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the files of a store's closed days by {@link SealedDay}s. The caller decides which
 * replica builds one, and which adopt it. Neither changes the store's rows or coverage. For the
 * event loop only.
 */
public interface DaySealer {
  /**
   * The flushed rows of one UTC day. JSON-mappable.
   *
   * @param build the sealed part of them, if there is one
   * @param reservedRows the part that compaction keeps apart for sealing; null unless sealing is
   *     due
   */
  record DayState(
      long dayStartMs, RowDigest rows, @Nullable Build build, @Nullable RowDigest reservedRows) {
    /** Returns whether a sealed day of sealedRows can replace some of the day's files. */
    public boolean canAdopt(RowDigest sealedRows) {
      return sealedRows.equals(rows) || sealedRows.equals(reservedRows) || hasSealed(sealedRows);
    }

    public boolean hasSealed(RowDigest sealedRows) {
      return build != null && sealedRows.equals(build.rows());
    }
  }

  /** Identifies a {@link SealedDay}. Two builds of the same rows can have different files. */
  record Build(RowDigest rows, long id) {}

  /** Copies a peer's files. */
  @FunctionalInterface
  interface FileFetcher {
    /** The result completes, or fails, once no write to target is running. */
    CompletableFuture<?> fetchFiles(List<FileEntry> files, FileReceiver target);
  }

  /** Lists the closed days, ascending, except those that are archived, expired or being purged. */
  List<DayState> listDays();

  /** Makes sealing of the day due, and keeps its present rows apart from those that follow. */
  void reserveDay(long dayStartMs);

  /**
   * Builds and verifies a sealed day of the day's flushed rows, and commits it instead of their
   * files. Rows that are flushed meanwhile stay in files of their own. Fails, with nothing changed,
   * if a purge, expiry or repair replaces one of those files first.
   */
  CompletableFuture<?> sealDay(long dayStartMs);

  /**
   * Works like {@link #sealDay} with a peer's files, of which it fetches those that the store
   * lacks. Fails with {@link InvalidSealException} unless they hold exactly the local rows.
   */
  CompletableFuture<?> adoptDay(SealedDay day, FileFetcher fetcher);

  /** Describes the build that {@link #listDays} gives for the day, or throws {@code not_sealed}. */
  SealedDay describeDay(long dayStartMs);

  /** Reads up to length bytes from offset of the day's sealed file that has contentHash. */
  CompletableFuture<ByteBuffer> readFile(
      long dayStartMs, String contentHash, long offset, int length);
}
