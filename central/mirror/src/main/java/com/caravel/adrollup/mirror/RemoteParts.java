package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import java.util.List;

/**
 * Batches whose rows a reader must get from a worker of the mirror.
 *
 * @param sessionId the mirror's, under which the worker keeps them
 * @param byteCount an estimate of the size of one shard's rows
 */
public record RemoteParts(String workerName, long sessionId, Coverage batches, long byteCount) {
  public static long sumBytes(List<RemoteParts> parts) {
    return parts.stream().mapToLong(RemoteParts::byteCount).sum();
  }

  public static Coverage unionAll(List<RemoteParts> parts) {
    return parts.stream().map(RemoteParts::batches).reduce(Coverage.EMPTY, Coverage::union);
  }
}
