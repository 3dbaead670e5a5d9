package com.caravel.adrollup.testing.simulation;

import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import java.util.function.BiConsumer;

/** A safety rule, and the call in the production bytecode whose replacement removes it. */
@SuppressWarnings("ImmutableEnumChecker") // The replacements are stateless.
enum Mutation {
  /** Rule 1: the confirmations of both peers substitute for the writer's own fsync. */
  WRITER_FSYNC("log.StreamWriter", "isDurable", "contains", Mutation::acceptTwoConfirmations),
  /** Rule 2: a started node reports at once that it has caught up. */
  CATCH_UP_FIRST(
      "log.LogNode", "getInventory", "listAwaitedPeers", (code, _) -> pushEmptyList(code.pop())),
  /** Rule 3: one peer's inventory completes a catch-up. */
  BOTH_PEERS("log.LogNode", "listAwaitedPeers", "toList", Mutation::ignoreLastAwaitedPeer),
  /** Rule 4: a catch-up request leaves the peer's earlier confirmations valid. */
  PEER_EPOCH("log.StreamWriter", "incrementEpoch", "incrementEpoch", (code, _) -> code.pop()),
  LOG_FILE_FSYNC("log.SegmentFiles", "appendDurably", "sync", (code, _) -> code.pop()),
  LOG_DIRECTORY_FSYNC("log.SegmentFiles", "createFile", "syncDirectory", (code, _) -> code.pop2()),
  STATE_FILE_FSYNC("transport.Disk", "writeAtomically", "sync", (code, _) -> code.pop()),
  SEGMENT_FSYNC("store.file.DataFileWriter", "finishFile", "sync", (code, _) -> code.pop()),
  /** A replica reports what it has on disk, whether or not a peer has it too. */
  RELEASE_RULE("replica.ReleaseReporter", "lambda$handle", "intersection", (code, _) -> code.pop()),
  /** A replica keeps the watermarks from a corrected clock jump. */
  FUTURE_WATERMARK(
      "replica.ReplicaNode", "runMaintenance", "discardFutureTimes", (code, _) -> code.pop()),
  /** A mirror reports an age of 0 for its checkpoint from a corrected clock jump. */
  FUTURE_CHECKPOINT(
      "mirror.GroupMirror",
      "sendResponse",
      "getCheckpointAgeMs",
      (code, _) -> code.pop().lconst_0()),
  /** A fold ignores the copies of an event that have been flushed. */
  DEDUPLICATION(
      "store.fold.PreparedChunk",
      "addStoredCopies",
      "getRowCount",
      (code, _) -> code.pop().iconst_0()),
  ADOPTION_FSYNC("store.seal.SealReceiver", "writeFile", "sync", (code, _) -> code.pop()),
  /** A replica adopts a sealed day of any rows. */
  ADOPTION_DIGEST(
      "store.segment.Segment",
      "computeRowDigest",
      "digests",
      (code, _) -> pushEmptyList(code.pop())),
  /** A replica reads all days instead of its stripe. */
  STRIPE_DAYS(
      "query.session.DayStripe", "listRanges", "hasPosition", (code, _) -> code.pop2().iconst_1()),

  /** No replica takes over the days of one that is down. */
  STRIPE_TAKEOVER(
      "query.session.DayStripe", "assignDays", "movePosition", (code, _) -> code.pop2().pop()),

  /** An answer states the watermarks of its first stripe alone. */
  STRIPE_WATERMARKS(
      "query.session.ClusterSession", "getWatermarks", "toList", Mutation::keepFirstElement),

  /** Every call of a query pins a new snapshot. */
  PINNED_SNAPSHOT(
      "query.session.SessionTarget",
      "callOperation",
      "claimFirstCall",
      (code, _) -> code.pop().iconst_1()),

  /** A query reads what is left of a damaged day. */
  DAMAGED_READ(
      "store.lifecycle.SnapshotFactory", "createSnapshot", "excludeDays", (code, _) -> code.pop()),
  /** A replica folds rows into a damaged day. */
  DAMAGED_FOLD(
      "store.fold.BatchFilters", "hasRowsIn", "anyMatch", (code, _) -> code.pop2().iconst_0()),
  /** A peer with a corrupt file counts toward a release. */
  DAMAGED_RELEASE(
      "replica.ReleaseReporter",
      "lambda$requestDurableCoverage",
      "corrupt",
      (code, _) -> code.pop().iconst_0()),
  /** A damaged day is replaced by that of a peer which lacks some of its batches. */
  DAMAGED_COVERAGE(
      "store.lifecycle.Quarantine", "getDayCoverage", "intersection", Mutation::subtractFromItself),
  /** A rebuilt day claims the batches of rows that could not be read. */
  DAMAGED_SALVAGE(
      "replica.SalvageProof", "selectComplete", "losses", (code, _) -> pushEmptyList(code.pop())),
  IMPORT_FSYNC("store.transfer.StagedFiles", "syncFile", "sync", (code, _) -> code.pop()),
  /** A mirror counts the inventory of any disk. */
  DISK_TRUST(
      "mirror.InventoryPoller", "isTrusted", "isTrusted", (code, _) -> code.pop2().iconst_1()),
  /** A central node discards the disk histories on its disk when it starts. */
  DISK_HISTORY_FILE(
      "mirror.DiskRegistry", "readHistories", "read", (code, _) -> code.pop2().aconst_null()),
  /** A central node ignores the disk histories of its peers. */
  DISK_HISTORY_MERGE(
      "mirror.DiskRegistry",
      "lambda$mergeFromNode",
      "mergeHistories",
      (code, _) -> code.pop2().iconst_0()),
  /** A retirement does not wait for a node that is down. */
  RETIREMENT_RECORD(
      "control.change.RetireGroup",
      "lambda$awaitRelease",
      "isReachable",
      (code, _) -> code.pop2().iconst_1()),
  /** A site node never contacts the central site. */
  HEARTBEAT(
      "log.HeartbeatSender", "runRound", "selectTargets", (code, _) -> pushEmptyList(code.pop()));

  private final String className;
  private final String methodName;
  private final String calledMethodName;
  private final BiConsumer<CodeBuilder, InvokeInstruction> replacement;

  Mutation(
      String className,
      String methodName,
      String calledMethodName,
      BiConsumer<CodeBuilder, InvokeInstruction> replacement) {
    this.className = MutatingClassLoader.PROJECT_PACKAGE + className;
    this.methodName = methodName;
    this.calledMethodName = calledMethodName;
    this.replacement = replacement;
  }

  String getClassName() {
    return className;
  }

  /** Returns whether the rule matters only when a site loses its disks or is removed. */
  boolean needsSiteLoss() {
    return Set.of(DISK_TRUST, DISK_HISTORY_FILE, DISK_HISTORY_MERGE, RETIREMENT_RECORD, HEARTBEAT)
        .contains(this);
  }

  /** Returns whether the rule matters only while a replica has a corrupt file. */
  boolean needsDamage() {
    return name().startsWith("DAMAGED_");
  }

  boolean needsSealing() {
    return this == ADOPTION_FSYNC || this == ADOPTION_DIGEST;
  }

  /** Returns whether the rule matters only after all clocks have been ahead. */
  boolean needsClockJump() {
    return this == FUTURE_WATERMARK || this == FUTURE_CHECKPOINT;
  }

  /** Returns whether the rule must be detected on the stripes of a single shard. */
  boolean needsStriping() {
    return Set.of(STRIPE_DAYS, STRIPE_TAKEOVER, STRIPE_WATERMARKS, PINNED_SNAPSHOT).contains(this);
  }

  /** Returns whether call, in the method callerName, is the mutated one. */
  boolean matchesCall(String callerName, InvokeInstruction call) {
    return (callerName.equals(methodName) || callerName.startsWith(methodName + "$"))
        && call.name().equalsString(calledMethodName);
  }

  /** Emits code that consumes the operands of call and leaves a result of the same type. */
  void emitReplacement(CodeBuilder code, InvokeInstruction call) {
    replacement.accept(code, call);
  }

  private static void acceptTwoConfirmations(CodeBuilder code, InvokeInstruction call) {
    // contains(stream, offset) | (countConfirmations(offset) >> 1)
    code.with(call)
        .aload(0)
        .lload(1)
        .invokevirtual(
            ClassDesc.of(WRITER_FSYNC.className),
            "countConfirmations",
            MethodTypeDesc.of(CD_int, CD_long))
        .iconst_1()
        .ishr()
        .ior();
  }

  private static void ignoreLastAwaitedPeer(CodeBuilder code, InvokeInstruction call) {
    Label end = code.newLabel();
    code.with(call)
        .dup()
        .invokeinterface(CD_List, "size", MethodTypeDesc.of(CD_int))
        .iconst_1()
        .if_icmpne(end);
    pushEmptyList(code.pop());
    code.labelBinding(end);
  }

  private static void keepFirstElement(CodeBuilder code, InvokeInstruction call) {
    code.with(call)
        .iconst_0()
        .iconst_1()
        .invokeinterface(CD_List, "subList", MethodTypeDesc.of(CD_List, CD_int, CD_int));
  }

  private static void subtractFromItself(CodeBuilder code, InvokeInstruction call) {
    code.pop().dup().invokevirtual(call.owner().asSymbol(), "difference", call.typeSymbol());
  }

  private static void pushEmptyList(CodeBuilder code) {
    code.invokestatic(CD_List, "of", MethodTypeDesc.of(CD_List), true);
  }
}
