package com.caravel.adrollup.query.admission;

import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.transport.Clock;
import com.caravel.adrollup.transport.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Runs tasks in a fixed number of slots, and refuses at once a task whose predicted wait is too
 * long. Simple and complex flows each have that number of slots. Confined to the event loop.
 *
 * <p>The prediction multiplies estimated costs by the recently measured time per unit of cost, so
 * it follows the machine's speed and the load that ingest puts on it.
 */
public final class AdmissionQueue {
  private static final int MAX_QUEUED_TASKS = 4_096;
  private static final int MAX_QUEUED_TASKS_PER_FLOW = 512;

  /** A queue this short is never refused, because one stall distorts the prediction. */
  private static final int MIN_QUEUED_TASKS = 8;

  /**
   * A queue absorbs bursts. One that stays long for this time only adds latency, so its limit is
   * divided.
   */
  private static final long MAX_BURST_DURATION_MS = 500;

  private static final int OVERLOAD_DELAY_DIVISOR = 4;
  private static final double CALIBRATION_DECAY = 0.98;
  private static final long MIN_RETRY_AFTER_MS = 1_000;

  private final Clock clock;
  private final int slotCount;
  private final int slotsPerFlow;
  private final LongSupplier maxDelayMs;
  private final LongSupplier overdueAgeMs;
  private final FairQueue<Ticket> queue = new FairQueue<>();
  private final Map<Long, Integer> runningCountByFlow = new HashMap<>();
  private int runningCount;
  private int runningSimpleCount;
  private long runningCostMicros;
  private long lastShortTimeMs;
  private boolean dispatching;
  private double measuredTimeMs = 100;
  private double measuredCostMicros;

  /** A task's position in the queue, and then its slot. */
  public final class Ticket {
    private final long flowKey;
    private final long costMicros;
    private final long arrivalTimeMs;
    private final CompletableFuture<Ticket> granted = new CompletableFuture<>();
    private long startTimeMs;

    private Ticket(TaskRequest request) {
      flowKey = request.flowKey();
      costMicros = request.costMicros();
      arrivalTimeMs = request.arrivalTimeMs();
    }

    /** Starts {@code task} once it has a slot, and frees the slot when its future completes. */
    public <T> CompletableFuture<T> runTask(Supplier<CompletableFuture<T>> task) {
      return granted.thenCompose(
          _ ->
              Futures.invokeSafely(task::get)
                  .whenComplete((_, failure) -> releaseSlot(this, failure == null)));
    }

    public boolean isQueued() {
      return !granted.isDone();
    }

    /** Fails the task with a CancellationException, unless it has started. */
    public void cancelIfQueued() {
      queue.removeElement(flowKey, this);
      granted.cancel(false);
    }
  }

  /**
   * Creates a queue that, until it has measured some, assumes that a task uses {@code
   * threadsPerTask}.
   */
  public AdmissionQueue(
      Clock clock,
      int slotCount,
      int slotsPerFlow,
      int threadsPerTask,
      LongSupplier maxDelayMs,
      LongSupplier overdueAgeMs) {
    measuredCostMicros = 1_000 * measuredTimeMs * threadsPerTask;
    this.clock = clock;
    this.slotCount = slotCount;
    this.slotsPerFlow = slotsPerFlow;
    this.maxDelayMs = maxDelayMs;
    this.overdueAgeMs = overdueAgeMs;
  }

  /** Returns the refusal of a query, with a retry hint of at least a second. */
  public static ServiceException createOverloadError(String reason, long retryAfterMs) {
    return ServiceException.overloaded(
        "query_overloaded",
        "The query service is overloaded: " + reason,
        Math.max(MIN_RETRY_AFTER_MS, retryAfterMs));
  }

  /**
   * Queues a task without a capacity check. The caller must call {@link Ticket#runTask} at once.
   */
  public Ticket enqueueTask(TaskRequest request) {
    Ticket ticket = new Ticket(request);
    queue.addElement(request.flowKey(), ticket, request.costMicros(), request.getRank());
    dispatchTasks();
    return ticket;
  }

  /**
   * Returns the estimated CPU time of the tasks that a new flow's task would compete with. It omits
   * a flood's backlog, which that task would overtake.
   */
  long estimateCompetingCostMicros(long maxCostPerTaskMicros) {
    return Math.min(runningCostMicros, runningCount * maxCostPerTaskMicros)
        + Math.min(queue.getMeanCost(), maxCostPerTaskMicros) * queue.getFlowCount();
  }

  /** Returns the number of queued and running tasks of {@code flowKey}. */
  int getTaskCount(long flowKey) {
    return queue.getSize(flowKey) + runningCountByFlow.getOrDefault(flowKey, 0);
  }

  int getQueuedCount(long flowKey) {
    return queue.getSize(flowKey);
  }

  int getWaitingFlowCount() {
    return queue.getFlowCount();
  }

  public int getQueuedCount() {
    return queue.getSize();
  }

  public int getRunningCount() {
    return runningCount;
  }

  /**
   * Returns the wait of a task that cannot start at once. The running tasks are half done on
   * average.
   */
  long predictWaitMs(TaskRequest request) {
    return predictQueueTimeMs(request)
        + predictRunTimeMs(runningCostMicros / 2) / Math.max(1, runningCount);
  }

  long predictRunTimeMs(long costMicros) {
    return (long) ((double) costMicros * measuredTimeMs / measuredCostMicros);
  }

  /** Throws an OVERLOADED error unless the task would start soon enough. */
  void checkCapacity(TaskRequest request) {
    if (queue.getSize() < MIN_QUEUED_TASKS) {
      lastShortTimeMs = clock.getMonotonicMs();
      return;
    }
    boolean isOverloaded = clock.getMonotonicMs() - lastShortTimeMs > MAX_BURST_DURATION_MS;
    long limitMs = maxDelayMs.getAsLong() / (isOverloaded ? OVERLOAD_DELAY_DIVISOR : 1);
    long delayMs = predictQueueTimeMs(request);
    // A flow that already has queued tasks stops at half of the limit, which leaves the
    // other half to those that have none.
    int ownCount = queue.getSize(request.flowKey());
    if (delayMs > (ownCount < MIN_QUEUED_TASKS ? limitMs : limitMs / 2)
        || ownCount >= MAX_QUEUED_TASKS_PER_FLOW
        || queue.getSize() >= MAX_QUEUED_TASKS) {
      throw createOverloadError(
          "the predicted wait is " + delayMs + " ms", Math.min(delayMs, limitMs) / 2);
    }
  }

  private long predictQueueTimeMs(TaskRequest request) {
    return predictRunTimeMs(queue.estimateCostAhead(request.flowKey(), request.getRank()))
        / Math.max(1, runningCount);
  }

  private void dispatchTasks() {
    // A task that completes synchronously re-enters through releaseSlot.
    if (dispatching) {
      return;
    }
    dispatching = true;
    Ticket ticket;
    while ((ticket = queue.pollElement(this::hasFreeSlot)) != null) {
      runningCount++;
      runningSimpleCount += FlowKeys.isSimpleFlow(ticket.flowKey) ? 1 : 0;
      runningCostMicros += ticket.costMicros;
      runningCountByFlow.merge(ticket.flowKey, 1, Integer::sum);
      ticket.startTimeMs = clock.getMonotonicMs();
      ticket.granted.complete(ticket);
    }
    dispatching = false;
  }

  /**
   * The slots beyond {@code slotsPerFlow} are only for flows that have none, and for overdue tasks.
   * Under a lasting overload, one slot would never drain a flow's queue.
   */
  boolean hasFreeSlot(Long flowKey) {
    int ownCount = runningCountByFlow.getOrDefault(flowKey, 0);
    int usedCount =
        FlowKeys.isSimpleFlow(flowKey) ? runningSimpleCount : runningCount - runningSimpleCount;
    return usedCount < slotCount
        && (usedCount < slotsPerFlow
            || ownCount == 0
            || (ownCount < slotsPerFlow && hasOverdueTask(flowKey)));
  }

  private boolean hasOverdueTask(long flowKey) {
    Ticket next = queue.peekElement(flowKey);
    return next != null && clock.getMonotonicMs() - next.arrivalTimeMs > overdueAgeMs.getAsLong();
  }

  private void releaseSlot(Ticket ticket, boolean succeeded) {
    runningCount--;
    runningSimpleCount -= FlowKeys.isSimpleFlow(ticket.flowKey) ? 1 : 0;
    runningCostMicros -= ticket.costMicros;
    runningCountByFlow.computeIfPresent(
        ticket.flowKey, (_, count) -> count == 1 ? null : count - 1);
    if (succeeded) {
      measuredTimeMs =
          measuredTimeMs * CALIBRATION_DECAY
              + (double) (clock.getMonotonicMs() - ticket.startTimeMs);
      measuredCostMicros = measuredCostMicros * CALIBRATION_DECAY + (double) ticket.costMicros;
    }
    dispatchTasks();
  }
}
