package com.caravel.adrollup.store;

import com.caravel.adrollup.store.column.BlockCache;
import com.caravel.adrollup.store.column.ColumnPrefetcher;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's cache of the last verified block of each column. Create one per task and use it for
 * any number of scans. It allocates on demand, up to about 16 KB per column.
 */
public final class ReadBuffers extends BlockCache {
  private final ColumnPrefetcher rawPrefetcher = new ColumnPrefetcher();
  private final ColumnPrefetcher rollupPrefetcher = new ColumnPrefetcher();

  private @Nullable Object attachment;

  public ReadBuffers() {}

  /** Creates buffers for a task that alternates between up to maxFileCount files. */
  public ReadBuffers(int maxFileCount) {
    super(maxFileCount);
  }

  /** Returns the announced reads of rollups or of raw rows, whose columns differ. */
  public ColumnPrefetcher getPrefetcher(boolean isRollup) {
    return isRollup ? rollupPrefetcher : rawPrefetcher;
  }

  /**
   * Returns the position that scans of one kind keep between reads. Only one type is kept at a
   * time.
   */
  public <T> T getAttachment(Class<T> type, Supplier<T> factory) {
    if (!type.isInstance(attachment)) {
      attachment = factory.get();
    }
    return type.cast(attachment);
  }

  /** Forgets all calls of {@link Scan#announceRead}. */
  public void clearAnnouncedReads() {
    rawPrefetcher.clearRanges();
    rollupPrefetcher.clearRanges();
  }
}
