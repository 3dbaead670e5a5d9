package com.caravel.adrollup.log;

import com.caravel.adrollup.log.LogProtocol.CentralTime;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Passes the central nodes' times to the {@link WatermarkBound}. A mirror's time does not suffice,
 * because it can be as slow as the site's. Event loop only.
 */
final class CentralTimePoller {
  private static final long INTERVAL_MS = 60_000;
  private static final long SHORT_INTERVAL_MS = 5_000;
  private static final long REQUEST_TIMEOUT_MS = 5_000;

  private final NodeEnvironment environment;
  private final WatermarkBound bound;
  private boolean running;
  private long lastSuccessMs = -INTERVAL_MS;
  private long roundCount;

  CentralTimePoller(NodeEnvironment environment, WatermarkBound bound) {
    this.environment = environment;
    this.bound = bound;
  }

  /** Starts a round if one is due. Call it whenever a central node has reached this node. */
  void pollIfDue() {
    long startMs = environment.clock().getMonotonicMs();
    boolean mayLowerBound = bound.isAheadOfGroupClocks() || bound.isUnconfirmed();
    long intervalMs = mayLowerBound || bound.getOwnBoundMs() == 0 ? SHORT_INTERVAL_MS : INTERVAL_MS;
    if (running || startMs - lastSuccessMs < intervalMs) {
      return;
    }
    running = true;
    List<CentralTime> times = new ArrayList<>();
    List<CompletableFuture<Boolean>> requests =
        selectTargets(mayLowerBound).stream()
            .map(nodeName -> requestTime(nodeName, times))
            .toList();
    environment
        .loop()
        .haltOnFailure(
            Futures.collectAll(requests)
                .thenRun(
                    () -> {
                      running = false;
                      if (times.size() >= 2) {
                        lastSuccessMs = startMs;
                        if (mayLowerBound) {
                          lowerBound(times);
                        }
                      }
                    }));
  }

  private void lowerBound(List<CentralTime> times) {
    bound.correctBound(times.stream().mapToLong(CentralTime::wallTimeMs).max().orElseThrow());
    bound.lowerUnconfirmedBound(
        times.stream().mapToLong(CentralTime::maxWatermarkMs).max().orElseThrow());
  }

  /** A period is closed only if it is closed in every shard, so one shard can raise the bound. */
  private List<String> selectTargets(boolean mayLowerBound) {
    Topology topology = environment.topology();
    List<Shard> shards = topology.getActiveShards();
    return mayLowerBound
        ? topology.getCentralNodes().stream().map(NodeSpec::name).toList()
        : shards.get(Math.floorMod(roundCount++, shards.size())).replicas();
  }

  /** Adds the response to times. The result is whether nodeName answered. */
  private CompletableFuture<Boolean> requestTime(String nodeName, List<CentralTime> times) {
    return environment
        .rpc()
        .call(
            nodeName, Lane.CONTROL, LogProtocol.GET_CENTRAL_TIME, Empty.MESSAGE, REQUEST_TIMEOUT_MS)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                return false;
              }
              // Only a replica with a fast clock keeps a watermark from the future.
              for (CentralTime other : times) {
                bound.raiseBound(
                    Math.min(other.maxWatermarkMs(), response.body().maxWatermarkMs()));
              }
              times.add(response.body());
              return true;
            });
  }
}
