package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.TimeRange;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays a higher raw floor until the store has the declared-lost batches of both peers. The
 * retention barrier omits those, and the rollups of different ones cannot be merged; see
 * journal/bugs/empty-replicas-outvote-lost-batches.md. Event loop only.
 */
final class LostBatchGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostBatchGate.class);

  /** After this time, one peer that does not answer no longer keeps the disk from being freed. */
  static final Duration PEER_TIMEOUT = Duration.ofHours(1);

  private static final long REQUEST_TIMEOUT_MS = 2_000;

  /** Selects no day, so the response has only the peer's declared-lost batches. */
  private static final ExpiredDayDigests.Request REQUEST =
      new ExpiredDayDigests.Request(new TimeRange(0, 0), /* readsRawRows= */ false);

  private final ReplicaContext context;
  private long pendingFloorMs = RetentionSettings.NO_FLOOR;
  private long pendingSinceMs;
  private long openFloorMs = RetentionSettings.NO_FLOOR;
  private boolean isPolling;

  LostBatchGate(ReplicaContext context) {
    this.context = context;
  }

  /** Returns whether the store may raise its raw floor to floorMs. If not, it asks the peers. */
  boolean permitsFloor(long floorMs) {
    if (floorMs <= openFloorMs
        || context
            .store()
            .getCoverage()
            .containsAll(context.environment().topology().getLostCoverage())
        || !context.store().isReadable()
        || floorMs <= context.getRetention().rawFloorMs()
        || context.isRetired()) {
      return true;
    }
    if (pendingFloorMs <= context.getRetention().rawFloorMs()) {
      pendingFloorMs = floorMs;
      pendingSinceMs = context.getNowMs();
      LOGGER.info("rawFloorMs={} waits for the peers' declared-lost batches", floorMs);
    }
    if (!isPolling) {
      pollPeers(floorMs);
    }
    return false;
  }

  private void pollPeers(long floorMs) {
    isPolling = true;
    String nodeName = context.environment().nodeName();
    List<String> peers =
        context.environment().topology().getShardOfNode(nodeName).getPeers(nodeName);
    List<@Nullable Coverage> answers = new ArrayList<>();
    for (String peer : peers) {
      context.sendRequest(
          peer,
          Lane.BACKLOG,
          ExpiredDayDigests.ENDPOINT,
          REQUEST,
          context.scaleTimeoutMs(REQUEST_TIMEOUT_MS),
          response -> {
            answers.add(response == null ? null : response.body().recoveredCoverage());
            if (answers.size() == peers.size()) {
              isPolling = false;
              openFloorMs = containsAnswers(answers) ? Math.max(floorMs, openFloorMs) : openFloorMs;
            }
          });
    }
  }

  private boolean containsAnswers(List<@Nullable Coverage> answers) {
    boolean hasTimedOut = context.getNowMs() - pendingSinceMs >= PEER_TIMEOUT.toMillis();
    return Collections.frequency(answers, null) <= (hasTimedOut ? 1 : 0)
        && answers.stream()
            .allMatch(
                answer -> answer == null || context.store().getCoverage().containsAll(answer));
  }
}
