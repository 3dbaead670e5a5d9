package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.caravel.adrollup.transport.QuorumCall;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Adds {@link ReadData} to the records of the other replicas of this node's shard, so that it
 * survives the loss of this node's disk. Event loop only.
 */
public final class ReadCopier {
  static final long TIMEOUT_MS = 1_000;

  private static final long RETRY_DELAY_MS = 500;

  private static final Endpoint<ReadData, Empty> RECORD_READS =
      new Endpoint<>("changes.record_reads", ReadData.class, Empty.class, Access.CENTRAL);

  private final NodeEnvironment environment;
  private final ReadExchange exchange;

  /** The peers that have failed a copy, which is repeated until they answer. */
  private final Set<String> failedPeers = new HashSet<>();

  /** The writer durably adds its argument to this node's record. */
  public ReadCopier(
      NodeEnvironment environment,
      ReadExchange exchange,
      Function<ReadData, CompletableFuture<?>> writer) {
    this.environment = environment;
    this.exchange = exchange;
    environment
        .rpc()
        .register(
            RECORD_READS,
            (_, request) -> writer.apply(request.body()).thenApply(_ -> Empty.MESSAGE));
  }

  /**
   * Copies the uncommitted data. The result never fails, and completes once a peer has it or all
   * have failed. Unresponsive peers delay one call, not each of a sequence.
   */
  public CompletableFuture<?> copyData() {
    if (exchange.getUncommittedData().equals(ReadData.NONE)) {
      return CompletableFuture.allOf();
    }
    return QuorumCall.callNodes(
        environment.loop(),
        listPeers().stream().filter(peer -> !failedPeers.contains(peer)).toList(),
        peer ->
            sendData(peer)
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null && failedPeers.add(peer)) {
                        repeatCopy(peer);
                      }
                    }),
        responses -> !responses.isEmpty(),
        0);
  }

  private void repeatCopy(String peer) {
    ReadData data = exchange.getUncommittedData();
    var _ =
        sendData(peer)
            .whenComplete(
                (_, failure) -> {
                  if (!listPeers().contains(peer)) {
                    failedPeers.remove(peer);
                  } else if (failure != null) {
                    environment.loop().schedule(RETRY_DELAY_MS, () -> repeatCopy(peer));
                  } else if (failedPeers.remove(peer)
                      && !data.equals(exchange.getUncommittedData())) {
                    var _ = copyData();
                  }
                });
  }

  private CompletableFuture<Message<Empty>> sendData(String peer) {
    return environment
        .rpc()
        .call(
            peer,
            Lane.CONTROL,
            RECORD_READS,
            Message.of(exchange.getUncommittedData()),
            TIMEOUT_MS);
  }

  private List<String> listPeers() {
    String self = environment.nodeName();
    return environment.topology().shards().stream()
        .filter(shard -> shard.replicas().contains(self))
        .flatMap(shard -> shard.getPeers(self).stream())
        .toList();
  }
}
