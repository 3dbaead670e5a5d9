package com.caravel.adrollup.query;

import com.caravel.adrollup.engine.ShardEngine;
import com.caravel.adrollup.engine.aggregate.Resources;
import com.caravel.adrollup.engine.gather.ReportGatherer;
import com.caravel.adrollup.engine.schedule.Cancellation;
import com.caravel.adrollup.engine.schedule.JobControl;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.query.ReportQuery;
import com.caravel.adrollup.query.admission.AdmissionController;
import com.caravel.adrollup.query.admission.FlowKeys;
import com.caravel.adrollup.query.admission.NodeLoad;
import com.caravel.adrollup.query.admission.QueryClass;
import com.caravel.adrollup.query.admission.SessionAdmission;
import com.caravel.adrollup.query.admission.SessionOptions;
import com.caravel.adrollup.query.admission.ShardTask;
import com.caravel.adrollup.query.admission.Striping;
import com.caravel.adrollup.query.coordinator.QueryAttempt;
import com.caravel.adrollup.query.coordinator.QueryCoordinator;
import com.caravel.adrollup.query.coordinator.QueryInfo;
import com.caravel.adrollup.query.coordinator.QueryKind;
import com.caravel.adrollup.query.report.GroupOperation;
import com.caravel.adrollup.query.report.ReportComposer;
import com.caravel.adrollup.query.report.SourcePlanner;
import com.caravel.adrollup.query.result.Report;
import com.caravel.adrollup.query.session.ProgressOperation;
import com.caravel.adrollup.query.session.ReadListener;
import com.caravel.adrollup.query.session.SessionManager;
import com.caravel.adrollup.query.session.ShardOperation;
import com.caravel.adrollup.query.settings.QuerySettings;
import com.caravel.adrollup.store.StoreSnapshot;
import com.caravel.adrollup.transport.EventLoop;
import com.caravel.adrollup.transport.Futures;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The query service of a central node: it coordinates queries over all shards, and serves its own
 * replica to other coordinators. Create it on the event loop; its methods are thread-safe.
 */
public final class QueryService {
  private final NodeEnvironment environment;
  private final Supplier<StoreSnapshot> snapshotSupplier;
  private final EventLoop loop;
  private final AdmissionController admission;
  private final SessionManager sessions;
  private final QueryCoordinator coordinator;
  private final GroupOperation groupOperation;

  /** Reads only the shards. */
  private final ReportComposer composer;

  private volatile Supplier<SourcePlanner> servingPlannerFactory;

  /** Confined to the event loop. */
  private @Nullable CompletableFuture<Integer> warmup;

  /**
   * Creates the service of a node, within its memory budget.
   *
   * @param snapshotSupplier pins a snapshot, or throws a ServiceException while the replica may not
   *     answer
   */
  public QueryService(NodeEnvironment environment, Supplier<StoreSnapshot> snapshotSupplier) {
    this(
        environment,
        snapshotSupplier,
        new ShardEngine(
            environment.loop(),
            Resources.createForNode(),
            ReportGatherer.createForNode(environment.loop())));
  }

  public QueryService(
      NodeEnvironment environment, Supplier<StoreSnapshot> snapshotSupplier, ShardEngine engine) {
    this.environment = environment;
    this.snapshotSupplier = snapshotSupplier;
    loop = environment.loop();
    admission = new AdmissionController(environment);
    sessions = new SessionManager(environment, snapshotSupplier, admission);
    coordinator = new QueryCoordinator(environment, sessions, admission);
    groupOperation = new GroupOperation(environment, engine);
    composer =
        new ReportComposer(
            engine,
            groupOperation,
            (query, session) ->
                CompletableFuture.completedFuture(
                    groupOperation.createShardSources(query, session)));
    servingPlannerFactory = composer::planner;
    sessions.registerOperation(groupOperation);
    sessions.registerOperation(ProgressOperation.INSTANCE);
  }

  /** Answers {@code query} whole, or fails. Cancelling the result stops the query on every node. */
  public CompletableFuture<Report> execute(ReportQuery query) {
    return execute(query, false);
  }

  /**
   * Like {@link #execute(ReportQuery)}. If {@code smallOnly}, it refuses a query that costs more
   * than {@code large_query_cost}.
   */
  public CompletableFuture<Report> execute(ReportQuery query, boolean smallOnly) {
    return submitReport(query, QueryKind.REPORT, smallOnly, createComposer(query));
  }

  /**
   * Like {@link #execute(ReportQuery)}, for billing: it never reads a serving table, and is not
   * refused for load.
   */
  public CompletableFuture<Report> executeOnShards(ReportQuery query) {
    return submitReport(query, QueryKind.BILLING_REPORT, false, composer);
  }

  /** Returns the composer for all attempts of one report, which may read serving tables. */
  public ReportComposer createComposer(ReportQuery query) {
    return query.rawOnly() || query.options().shardsOnly()
        ? composer
        : new ReportComposer(composer.engine(), groupOperation, servingPlannerFactory.get());
  }

  /** Sets the source of one planner for each report that may read serving tables. */
  public void setServingPlannerFactory(Supplier<SourcePlanner> factory) {
    servingPlannerFactory = factory;
  }

  private CompletableFuture<Report> submitReport(
      ReportQuery query, QueryKind kind, boolean smallOnly, ReportComposer reportComposer) {
    CompletableFuture<Report> result = new CompletableFuture<>();
    coordinator.submitQuery(
        query, kind, smallOnly, attempt -> reportComposer.composeReport(query, attempt), result);
    return result;
  }

  /**
   * Answers {@code query} from the snapshots of {@code attempt} alone. Call it on the event loop.
   */
  public CompletableFuture<Report> composeReport(ReportQuery query, QueryAttempt attempt) {
    return composer.composeReport(query, attempt);
  }

  /**
   * Runs {@code body} on the event loop with a session over all shards, and again with a new
   * session if a snapshot is lost. Cancelling the result stops the query on every node.
   *
   * @param query gives the advertiser, range and completeness requirement
   */
  public <T> CompletableFuture<T> runQuery(
      ReportQuery query, QueryKind kind, Function<QueryAttempt, CompletableFuture<T>> body) {
    CompletableFuture<T> result = new CompletableFuture<>();
    coordinator.submitQuery(query, kind, false, body, result);
    return result;
  }

  /** Lets the bodies of {@link #runQuery}, on any node, call {@code operation} on this node. */
  public void registerOperation(ShardOperation<?, ?> operation) {
    loop.execute(() -> sessions.registerOperation(operation));
  }

  /**
   * Returns the central nodes {@code nodeNames} in the order in which {@code query} should try
   * them. Nodes of similar health and speed keep their order. Call it on the event loop.
   */
  public List<String> rankNodes(List<String> nodeNames, ReportQuery query) {
    return sessions.rankNodes(nodeNames, FlowKeys.getFlowKey(query));
  }

  /**
   * Runs engine jobs of an admitted {@code query} that read no snapshot, in their turn among this
   * node's tasks. Call it on the event loop, on which the future of {@code work} must complete.
   *
   * @param priorCostMs thread time of the same query that lowers its rank and priority
   */
  public <T> CompletableFuture<T> runAdmittedWork(
      ReportQuery query, long priorCostMs, Function<JobControl, CompletableFuture<T>> work) {
    SessionOptions options =
        new SessionOptions(
            query.advertiser(),
            FlowKeys.getFlowKey(query),
            null,
            Coverage.EMPTY,
            List.of(),
            false,
            SessionOptions.NO_COST_LIMIT,
            false,
            environment.settings().getMillis(QuerySettings.QUERY_TIMEOUT),
            Striping.DISABLED,
            /* revocable= */ false);
    ShardTask<T> task = new ShardTask<>(0, true, (_, control) -> work.apply(control), () -> {});
    // The caller's cancellation stops the work, so a predicted timeout does not end it early.
    SessionAdmission session =
        new SessionAdmission(environment, admission, options, false, _ -> {});
    session.recordWork(1_000_000 * priorCostMs);
    return session.runTask(
        false, true, _ -> CompletableFuture.completedFuture(task), new Cancellation());
  }

  /** Sets the listener for the reads of this node's replica. */
  public void setReadListener(ReadListener listener) {
    loop.execute(() -> sessions.setReadListener(listener));
  }

  /** While {@code check} is true, coordinators avoid this node, and it forwards its reports. */
  public void setSlowCheck(BooleanSupplier check) {
    loop.execute(() -> sessions.setSlowCheck(check));
  }

  /** While {@code check} is true, large complex queries read this node's replica on idle cores. */
  public void setRebuildCheck(BooleanSupplier check) {
    loop.execute(() -> admission.setRebuildCheck(check));
  }

  /** See {@link NodeLoad#hasBacklog}. Call it on the event loop. */
  public boolean hasBacklog() {
    return admission.getLoad().hasBacklog();
  }

  /** Pins this node's replica for one short task, or throws. Call it on the event loop. */
  public StoreSnapshot pinSnapshot() {
    return snapshotSupplier.get();
  }

  /** While set, coordinators prefer this node's peers. {@link #warmUpEngine} clears it. */
  public void setWarmingUp(boolean warmingUp) {
    loop.execute(() -> sessions.setWarmingUp(warmingUp));
  }

  /**
   * Runs reports on this node's replica for some seconds, while coordinators prefer its peers.
   * Completes with their number.
   */
  public CompletableFuture<Integer> warmUpEngine() {
    return CompletableFuture.runAsync(() -> sessions.setWarmingUp(true), loop)
        .thenCompose(_ -> warmUpEngineOnce())
        .whenCompleteAsync((_, _) -> sessions.setWarmingUp(false), loop);
  }

  /**
   * Runs the reports of {@link #warmUpEngine}, unless it has, and without turning coordinators
   * away. A node that started empty had nothing to run them on.
   */
  public CompletableFuture<Integer> warmUpEngineOnce() {
    return Futures.composeOn(
        loop,
        () -> {
          if (warmup == null) {
            warmup = QueryWarmup.runQueries(environment, getEngine(), snapshotSupplier);
          }
          return warmup;
        });
  }

  public NodeEnvironment getEnvironment() {
    return environment;
  }

  public ShardEngine getEngine() {
    return composer.engine();
  }

  public GroupOperation getGroupOperation() {
    return groupOperation;
  }

  /** Lists the queries that this node coordinates, oldest first. */
  public CompletableFuture<List<QueryInfo>> listQueries() {
    return CompletableFuture.supplyAsync(coordinator::listQueries, loop);
  }

  /** Fails a running query with {@code query_cancelled}. The result is false if there is none. */
  public CompletableFuture<Boolean> cancelQuery(String queryId) {
    return CompletableFuture.supplyAsync(() -> coordinator.cancelQuery(queryId), loop);
  }

  public CompletableFuture<QueryStatus> fetchStatus() {
    return CompletableFuture.supplyAsync(this::createStatus, loop);
  }

  private QueryStatus createStatus() {
    List<QueryStatus.QueueStatus> queues = new ArrayList<>();
    for (QueryClass queryClass : QueryClass.values()) {
      queues.add(
          new QueryStatus.QueueStatus(
              queryClass,
              admission.countTasks(queryClass, true),
              admission.countTasks(queryClass, false)));
    }
    return new QueryStatus(
        coordinator.getRunningCount(),
        sessions.getSessionCount(),
        coordinator.getCountsByOutcome(),
        sessions.getHedgeCount(),
        sessions.getFailoverCount(),
        sessions.getStripedSessionCount(),
        sessions.getDelegatedMergeCount(),
        sessions.getForwardedSessionCount(),
        sessions.getSlowdown(),
        queues);
  }
}
