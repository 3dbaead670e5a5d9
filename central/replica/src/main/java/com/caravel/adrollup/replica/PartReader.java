package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.BatchRun;
import com.caravel.adrollup.mirror.RemoteParts;
import com.caravel.adrollup.mirror.WorkerProtocol;
import com.caravel.adrollup.mirror.WorkerProtocol.PartsResponse;
import com.caravel.adrollup.mirror.WorkerProtocol.ReadPartsRequest;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets the rows that one lane of a mirror has left at its workers. If a worker fails, the mirror
 * repeats the read, or else fetches the batches again. Event loop only.
 */
final class PartReader {
  private final ReplicaContext context;
  private final Lane lane;
  private final BiConsumer<List<BatchRun>, ByteBuffer> batchConsumer;
  private final Runnable completionListener;
  private final List<RemoteParts> outstanding = new ArrayList<>();

  /** Creates the reader. The completionListener runs after each read, successful or not. */
  PartReader(
      ReplicaContext context,
      Lane lane,
      BiConsumer<List<BatchRun>, ByteBuffer> batchConsumer,
      Runnable completionListener) {
    this.context = context;
    this.lane = lane;
    this.batchConsumer = batchConsumer;
    this.completionListener = completionListener;
  }

  Coverage getOutstanding() {
    return RemoteParts.unionAll(outstanding);
  }

  long getOutstandingBytes() {
    return RemoteParts.sumBytes(outstanding);
  }

  /** Starts to read parts, which mirrorName has named. */
  void readParts(String mirrorName, RemoteParts parts) {
    outstanding.add(parts);
    var request = new ReadPartsRequest(parts, context.shardId(), lane);
    long timeoutMs = request.computeTimeoutMs(context.environment().topology());
    context.sendRequest(
        parts.workerName(),
        lane,
        WorkerProtocol.READ_PARTS,
        request,
        timeoutMs,
        response -> {
          if (response != null && response.body().absent().isEmpty()) {
            finishRead(parts, response);
          } else {
            context.sendRequest(
                mirrorName,
                lane,
                WorkerProtocol.FORWARD_PARTS,
                request,
                2 * timeoutMs,
                forwarded -> finishRead(parts, forwarded == null ? response : forwarded));
          }
        });
  }

  private void finishRead(RemoteParts parts, @Nullable Message<PartsResponse> response) {
    outstanding.remove(parts);
    if (response != null) {
      batchConsumer.accept(response.body().runs(), response.payload());
    }
    completionListener.run();
  }
}
