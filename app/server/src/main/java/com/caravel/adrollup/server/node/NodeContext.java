package com.caravel.adrollup.server.node;

import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.server.auth.TokenVerifier;
import com.caravel.adrollup.server.config.NodeConfig;
import com.caravel.adrollup.server.http.RequestListener;
import com.caravel.adrollup.server.http.Router;
import com.caravel.adrollup.server.metrics.MetricRegistry;
import com.caravel.adrollup.transport.NodeEnvironment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * What the features of one node share. It is filled while the node starts, and only read
 * afterwards.
 */
public final class NodeContext {

  private final NodeConfig config;
  private final NodeEnvironment environment;
  private final NodeRole role;
  private final Router router = new Router();
  private final MetricRegistry metrics = new MetricRegistry();
  private final Map<Class<?>, Object> components = new HashMap<>();
  private final Map<String, Supplier<?>> statusSections = new LinkedHashMap<>();
  private final List<Supplier<Optional<String>>> readinessChecks = new ArrayList<>();
  private final List<Supplier<Optional<String>>> trafficChecks = new ArrayList<>();
  private final List<ListenerFactory> listenerFactories = new ArrayList<>();
  private final Resources resources;

  /** Starts a server for clients of another protocol than HTTP. */
  @FunctionalInterface
  public interface ListenerFactory {
    AutoCloseable startListener(TokenVerifier tokenVerifier, RequestListener observer)
        throws IOException;
  }

  NodeContext(NodeConfig config, NodeEnvironment environment, Resources resources) {
    this.resources = resources;
    this.config = config;
    this.environment = environment;
    role = environment.topology().getCurrentOrRetiredNode(config.name()).role();
  }

  public NodeConfig getConfig() {
    return config;
  }

  public NodeEnvironment getEnvironment() {
    return environment;
  }

  public NodeRole getRole() {
    return role;
  }

  public Router getRouter() {
    return router;
  }

  public MetricRegistry getMetrics() {
    return metrics;
  }

  /** Offers component to the features that are installed later. */
  public <T> void addComponent(Class<T> type, T component) {
    if (components.putIfAbsent(type, component) != null) {
      throw new IllegalStateException("The node already has a component of type=" + type.getName());
    }
  }

  /**
   * Returns a component of an earlier feature: SiteLog on a site node; Mirror and Replica on a
   * central node.
   */
  public <T> T getComponent(Class<T> type) {
    return type.cast(
        Objects.requireNonNull(
            components.get(type),
            () -> "No earlier feature added a component of type=" + type.getName()));
  }

  /** Adds a JSON-mapped value to {@code GET /v1/status} under name. The supplier is thread-safe. */
  public void addStatusSection(String name, Supplier<?> supplier) {
    statusSections.put(name, supplier);
  }

  public Map<String, Object> collectStatusSections() {
    Map<String, Object> sections = new LinkedHashMap<>();
    statusSections.forEach((name, supplier) -> sections.put(name, supplier.get()));
    return sections;
  }

  /** Adds a thread-safe check that returns why the node is not ready, or empty. */
  public void addReadinessCheck(Supplier<Optional<String>> check) {
    readinessChecks.add(check);
  }

  /** Returns why the node is not ready; an empty list means that it is. */
  public List<String> collectNotReadyReasons() {
    return readinessChecks.stream().flatMap(check -> check.get().stream()).toList();
  }

  /**
   * Adds a thread-safe check that returns why a load balancer should avoid the node although it has
   * caught up, or empty. It affects only {@code /readyz}.
   */
  public void addTrafficCheck(Supplier<Optional<String>> check) {
    trafficChecks.add(check);
  }

  public List<String> collectTrafficRefusals() {
    return trafficChecks.stream().flatMap(check -> check.get().stream()).toList();
  }

  /** Closes resource at shutdown, after the last request and while the event loop still runs. */
  public void addResource(AutoCloseable resource) {
    resources.add(resource);
  }

  /** Has the node start a listener after its HTTP server, with the same verifier and observer. */
  public void addListener(ListenerFactory factory) {
    listenerFactories.add(factory);
  }

  void startListeners(TokenVerifier tokenVerifier, RequestListener observer) throws IOException {
    for (ListenerFactory factory : listenerFactories) {
      resources.add(factory.startListener(tokenVerifier, observer));
    }
  }

  void closeResources() {
    resources.close();
  }
}
