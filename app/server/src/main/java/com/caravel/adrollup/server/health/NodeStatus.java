package com.caravel.adrollup.server.health;

import com.caravel.adrollup.model.Build;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code GET /v1/status}.
 *
 * @param timeMs the node's wall clock
 * @param sections the status of each component, by the name that its feature chose
 */
public record NodeStatus(
    String name,
    NodeRole role,
    int generation,
    Build build,
    long topologyVersion,
    long timeMs,
    long uptimeMs,
    boolean ready,
    List<String> notReadyReasons,
    long diskUsableBytes,
    long diskTotalBytes,
    Map<String, Object> sections) {
  public NodeStatus {
    build = Objects.requireNonNullElse(build, Build.RELEASE_0_1);
  }

  /** Returns the section mapped to type, or null if the node has none of that name. */
  public <T> @Nullable T findSection(String sectionName, Class<T> type) {
    Object section = sections.get(sectionName);
    return section == null || type.isInstance(section)
        ? type.cast(section)
        : Json.convertMessage(section, type);
  }
}
