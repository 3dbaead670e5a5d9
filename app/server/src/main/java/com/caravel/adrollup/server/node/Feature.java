package com.caravel.adrollup.server.node;

import com.caravel.adrollup.model.settings.Setting;
import java.io.IOException;
import java.util.List;

/**
 * A part of the product that adds components, routes, settings and metrics to nodes.
 *
 * <p>A feature has its own package, and one line in {@code Features.ALL}. It documents its routes
 * in the resource {@code openapi.yaml} of that package, whose {@code paths} and {@code components}
 * are merged into {@code /openapi.json}.
 */
public interface Feature {
  /** Returns the cluster settings that the feature and its components read. */
  default List<Setting<?>> getSettings() {
    return List.of();
  }

  /**
   * Wires the feature into a starting node of either role. Runs on the event loop, after the
   * features listed before it and before the node accepts requests. It may use the disk, but must
   * not wait for a future.
   */
  void install(NodeContext node) throws IOException;
}
