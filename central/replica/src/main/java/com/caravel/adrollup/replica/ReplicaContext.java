package com.caravel.adrollup.replica;

import com.caravel.adrollup.mirror.MirrorSettings;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.settings.RetentionSettings;
import com.caravel.adrollup.model.settings.Settings;
import com.caravel.adrollup.model.topology.HashRange;
import com.caravel.adrollup.model.topology.Shard;
import com.caravel.adrollup.model.topology.ShardState;
import com.caravel.adrollup.model.topology.Topology;
import com.caravel.adrollup.store.ImportScope;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.ShardStore;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Lane;
import com.caravel.adrollup.transport.Message;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the parts of one replica share. */
record ReplicaContext(
    NodeEnvironment environment,
    int shardId,
    HashRange range,
    ShardStore store,
    ReplacementRecorder replacementRecorder) {
  private static final long NOTIFICATION_TIMEOUT_MS = 1_000;
  private static final long MAX_TIMEOUT_DELAY_MS = 5_000;

  EventLoop getLoop() {
    return environment.loop();
  }

  long getNowMs() {
    return environment.clock().getMonotonicMs();
  }

  long scaleTimeoutMs(long defaultMs) {
    return MirrorSettings.scaleTimeoutMs(environment.topology(), defaultMs);
  }

  /** Returns whether the manifest or any other file is corrupt. */
  boolean isCorrupt() {
    return store.getCorruption() != null;
  }

  /** Returns whether a split has made this replica obsolete. */
  boolean isRetired() {
    Shard shard = environment.topology().findShard(shardId);
    return shard == null || shard.state() == ShardState.RETIRING;
  }

  /** Returns whether this is a replica of a child shard that answers no queries yet. */
  boolean isJoining() {
    Shard shard = environment.topology().findShard(shardId);
    return shard != null && shard.state() == ShardState.JOINING;
  }

  /** Returns the batches that no watermark waits for: the folded ones and those declared lost. */
  Coverage getFoldedOrLostCoverage() {
    return store.getCoverage().union(environment.topology().getLostCoverage());
  }

  /** Returns the batches that were declared lost, but that the store has folded. */
  Coverage getRecoveredCoverage() {
    return store.getCoverage().intersection(environment.topology().getLostCoverage());
  }

  /** Returns whether the store has folded every event before the topology's retention floors. */
  boolean holdsRetentionBarrier() {
    return getFoldedOrLostCoverage().containsAll(getRetentionBarrier(environment.topology()));
  }

  /**
   * Returns the batches that may have acknowledged events before the raw floor. The setting comes
   * from the sites' inventories, which omit the batches of lost disks.
   */
  static Coverage getRetentionBarrier(Topology topology) {
    Settings settings = topology.settings();
    if (settings.get(RetentionSettings.RAW_FLOOR) == RetentionSettings.NO_FLOOR) {
      return Coverage.EMPTY;
    }
    return topology.dataLosses().stream()
        .map(loss -> topology.getMirroredFromLostDisks(loss.group()))
        .reduce(settings.get(RetentionSettings.BARRIER), Coverage::union);
  }

  /**
   * Returns whether the store must start from another's files. One child of the split holds the
   * rollups of all events before the raw floor, so folding such an event would count it twice.
   */
  boolean awaitsInheritance() {
    return isInheriting()
        && store.isReadable()
        && getRetention().rawFloorMs() == RetentionSettings.NO_FLOOR;
  }

  /** Describes this shard's part of its parent, which must exist. */
  ImportScope.Inheritance describeInheritance() {
    Topology topology = environment.topology();
    Shard parent =
        Objects.requireNonNull(
            topology.findParent(Objects.requireNonNull(topology.findShard(shardId))));
    return new ImportScope.Inheritance(
        range,
        range.start() == parent.range().start(),
        isInheriting() ? environment.settings().get(RetentionSettings.RAW_FLOOR) : null);
  }

  private boolean isInheriting() {
    return environment.settings().get(RetentionSettings.INHERITING_SHARDS).contains((long) shardId);
  }

  Retention getRetention() {
    try (StoreSnapshot snapshot = store.pinSnapshot()) {
      return snapshot.getRetention();
    }
  }

  /** Throws unless the store holds every event of its coverage. Thread-safe. */
  void checkIntact() {
    String corruption = store.getCorruption();
    if (corruption != null) {
      throw new CorruptStoreException(
          "node=%s awaits repair from a peer: %s".formatted(environment.nodeName(), corruption));
    }
  }

  /** Throws if the manifest is corrupt, so that no day can be read. Thread-safe. */
  void checkReadable() {
    if (!store.isReadable()) {
      checkIntact();
    }
  }

  /**
   * Tells a peer that copies of some of its files were corrupt. If that is lost, its scrub finds
   * them.
   */
  void requestVerification(String nodeName, List<String> fileNames) {
    if (!fileNames.isEmpty()) {
      sendRequest(
          nodeName,
          Lane.CONTROL,
          ReplicaProtocol.VERIFY_FILES,
          new ReplicaProtocol.VerifyRequest(fileNames),
          NOTIFICATION_TIMEOUT_MS,
          _ -> {});
    }
  }

  /** Calls endpoint, and passes the response, or null after a failure, to callback. */
  <Q, R> void sendRequest(
      String nodeName,
      Lane lane,
      Endpoint<Q, R> endpoint,
      Q request,
      long timeoutMs,
      Consumer<@Nullable Message<R>> callback) {
    // After a pause, a response can precede its timeout, and hold a time from a since corrected
    // clock.
    long deadlineMs = getNowMs() + timeoutMs + MAX_TIMEOUT_DELAY_MS;
    getLoop()
        .haltOnFailure(
            environment
                .rpc()
                .call(nodeName, lane, endpoint, Message.of(request), timeoutMs)
                .handle(
                    (response, failure) -> {
                      callback.accept(
                          failure == null && getNowMs() <= deadlineMs ? response : null);
                      return true;
                    }));
  }
}
