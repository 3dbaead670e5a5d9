package com.caravel.adrollup.store;

import com.caravel.adrollup.store.column.BlockCache;
import com.caravel.adrollup.store.column.ColumnPrefetcher;
import com.caravel.adrollup.store.cube.LeafReader;
import org.jspecify.annotations.Nullable;

/**
 * One thread's cache of the last verified block of each column. Create one per task and use it for
 * any number of scans. It allocates on demand, up to about 16 KB per column.
 */
public final class ReadBuffers extends BlockCache {
  private final ColumnPrefetcher rawPrefetcher = new ColumnPrefetcher();
  private final ColumnPrefetcher rollupPrefetcher = new ColumnPrefetcher();

  private @Nullable LeafReader leafReader;

  public ReadBuffers() {}

  /** Creates buffers for a task that alternates between up to maxFileCount files. */
  public ReadBuffers(int maxFileCount) {
    super(maxFileCount);
  }

  /** Returns the announced reads of rollups or of raw rows, whose columns differ. */
  public ColumnPrefetcher getPrefetcher(boolean isRollup) {
    return isRollup ? rollupPrefetcher : rawPrefetcher;
  }

  public LeafReader getLeafReader() {
    if (leafReader == null) {
      leafReader = new LeafReader();
    }
    return leafReader;
  }

  /** Forgets all calls of {@link Scan#announceRead}. */
  public void clearAnnouncedReads() {
    rawPrefetcher.clearRanges();
    rollupPrefetcher.clearRanges();
  }
}
