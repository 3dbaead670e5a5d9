package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.file.StoreReserve;
import com.caravel.adrollup.store.version.Partition;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.concurrent.CompletableFuture;

/** Keeps the {@link StoreReserve} as large as the largest segment. For the event loop only. */
record ReserveResizer(StoreState state) {
  /** Resizes the reserve if necessary, and completes with false. */
  CompletableFuture<Boolean> runStep() {
    StoreReserve reserve = state.getDirectory().reserve();
    long segmentBytes =
        Partition.listSegments(state.getView().version().getContents().partitions()).stream()
            .mapToLong(segment -> segment.getFile().getEntry().sizeBytes())
            .max()
            .orElse(0);
    if (reserve.isSizedFor(segmentBytes)) {
      return CompletableFuture.completedFuture(false);
    }
    return state
        .getLoop()
        .offload(
            WorkerPool.BACKGROUND,
            () -> {
              reserve.resizeFile(segmentBytes);
              return false;
            });
  }
}
