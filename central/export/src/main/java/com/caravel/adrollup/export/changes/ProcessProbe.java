package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.concurrent.CompletableFuture;

/**
 * Detects that central processes have started or ended, by a random id of each. Each id comes with
 * that process's uncommitted {@link ReadData}, so no checksum includes a process whose record the
 * listing lacks. Thread-safe.
 */
final class ProcessProbe {
  private static final long TIMEOUT_MS = 1_000;

  record Response(int processId, ReadData uncommittedData) {}

  private static final Endpoint<Empty, Response> GET_PROCESS_ID =
      new Endpoint<>("changes.process_id", Empty.class, Response.class, Access.CENTRAL);

  private final NodeEnvironment environment;
  private final ReadExchange exchange;

  ProcessProbe(NodeEnvironment environment, ReadExchange exchange) {
    this.environment = environment;
    this.exchange = exchange;
    int processId = environment.random().nextInt();
    environment
        .rpc()
        .register(
            GET_PROCESS_ID,
            (_, _) ->
                CompletableFuture.completedFuture(
                    Message.of(new Response(processId, exchange.getUncommittedData()))));
  }

  /** Returns the wrapping sum of the ids of the active replicas that answer. */
  CompletableFuture<Integer> fetchChecksum() {
    return Futures.collectAll(
            environment.topology().getActiveShards().stream()
                .flatMap(shard -> shard.replicas().stream())
                .map(this::fetchProcessId)
                .toList())
        .thenApply(ids -> ids.stream().mapToInt(Integer::intValue).sum());
  }

  private CompletableFuture<Integer> fetchProcessId(String nodeName) {
    return environment
        .rpc()
        .call(nodeName, Lane.CONTROL, GET_PROCESS_ID, Empty.MESSAGE, TIMEOUT_MS)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                return 0;
              }
              exchange.addPeerData(response.body().uncommittedData());
              return response.body().processId();
            });
  }
}
