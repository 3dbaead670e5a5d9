package com.caravel.adrollup.replica;

import com.caravel.adrollup.replica.ReplicaProtocol.AdvanceFilesRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.OpenFilesRequest;
import com.caravel.adrollup.replica.ReplicaProtocol.ReadFileRequest;
import com.caravel.adrollup.store.ImportScope;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.SnapshotImport;
import com.caravel.adrollup.store.SnapshotImport.Outcome;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.Message;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the files of an {@link ImportScope} from a peer, without decoding them.
 *
 * <p>A whole store is copied in rounds. The first takes the peer's files while the peer flushes,
 * and each further one takes what the peer has written since, so that little is left to fold from
 * the sites. If the store installs only some days, the copy starts again with a new snapshot.
 */
final class FileRepair extends Repair {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileRepair.class);

  /** After a shorter round, the mirrors still have what the peer has folded meanwhile. */
  private static final long LONG_ROUND_MS = 15_000;

  private final PeerMonitor source;
  private final ImportScope scope;

  /** The building of the cubes of the days that a child shard has installed. */
  private CompletableFuture<?> compaction = CompletableFuture.allOf();

  private Outcome outcome = Outcome.REJECTED;
  private Retention sourceRetention = Retention.KEEP_ALL;

  FileRepair(ReplicaContext context, PeerMonitor source, ImportScope scope) {
    super(context, source.getNodeName(), "bytes");
    this.source = source;
    this.scope = scope;
  }

  /** Creates the copy of a peer's store, or of this shard's part of a parent's. */
  static FileRepair ofStore(ReplicaContext context, PeerMonitor source) {
    return new FileRepair(
        context,
        source,
        new ImportScope(
            ImportScope.Kind.STORE,
            List.of(),
            source.isSameShard() ? null : context.describeInheritance()));
  }

  @Override
  CompletableFuture<Result> run() {
    return Futures.repeatWhile(context.getLoop(), this::runStep)
        .thenCompose(_ -> compaction)
        .thenApply(
            _ -> {
              if (outcome == Outcome.INSTALLED) {
                return Result.COMPLETED;
              }
              return scope.kind() == ImportScope.Kind.DAYS && lacksFloorOf(sourceRetention)
                  ? Result.STORE_REQUIRED
                  : Result.REJECTED;
            });
  }

  /** Runs one import, and completes with whether another must follow. */
  private CompletableFuture<Boolean> runStep() {
    return new Step()
        .importFiles()
        .thenCombine(
            compaction,
            (stepOutcome, _) -> {
              outcome = stepOutcome;
              if (scope.inheritance() != null && outcome != Outcome.REJECTED) {
                // A failed job is retried by the store.
                compaction = context.store().compact().handle((_, _) -> true);
              }
              return outcome == Outcome.PARTLY_INSTALLED;
            });
  }

  /** One import from one session. */
  private final class Step {
    private final PeerSession session = new PeerSession(context, source);
    private final SnapshotImport target = context.store().beginImport(scope);
    private int round;
    private long previousRoundMs = Long.MAX_VALUE;

    CompletableFuture<Outcome> importFiles() {
      target.setLostCoverage(context.environment().topology().getLostCoverage());
      return Futures.repeatWhile(context.getLoop(), this::copyRound)
          .whenComplete(
              (_, _) -> {
                session.close();
                context.requestVerification(source.getNodeName(), target.listRejectedFiles());
              })
          .thenCompose(_ -> target.installFiles());
    }

    /** Completes with whether another round follows. */
    private CompletableFuture<Boolean> copyRound() {
      long startMs = context.getNowMs();
      return pinSnapshot()
          .thenCompose(
              response -> {
                sourceRetention = response.body().retention();
                return target.selectSnapshot(response.body());
              })
          .thenCompose(this::copyFiles)
          .thenCompose(_ -> session.keepOpenDuring(target.finishRound()))
          .thenApply(_ -> finishRound(context.getNowMs() - startMs));
    }

    private CompletableFuture<Message<SnapshotDescriptor>> pinSnapshot() {
      return round == 0
          ? session.callPeer(
              ReplicaProtocol.OPEN_FILES,
              new OpenFilesRequest(session.getId(), scope, context.store().getCoverage()))
          : session.callPeer(
              ReplicaProtocol.ADVANCE_FILES, new AdvanceFilesRequest(session.getId(), round));
    }

    private CompletableFuture<?> copyFiles(List<FileEntry> files) {
      recordWork(
          files.stream()
              .mapToLong(file -> file.sizeBytes() - target.getReceivedBytes(file.name()))
              .sum());
      return new FileCopier(context.getLoop(), this::readBlock, target).copyFiles(files);
    }

    private boolean finishRound(long durationMs) {
      LOGGER.info("Copied round={} in {} ms: {}", round, durationMs, createStatus());
      boolean repeats =
          round++ == 0 || (durationMs > LONG_ROUND_MS && durationMs < previousRoundMs / 2);
      previousRoundMs = durationMs;
      return repeats && target.takesCoverage();
    }

    private CompletableFuture<ByteBuffer> readBlock(String name, long offset) {
      return session
          .callPeer(ReplicaProtocol.READ_FILE, new ReadFileRequest(session.getId(), name, offset))
          .thenApply(
              block -> {
                recordProgress(block.payload().remaining());
                return block.payload();
              });
    }
  }
}
