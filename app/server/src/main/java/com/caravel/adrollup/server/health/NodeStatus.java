package com.caravel.adrollup.server.health;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.topology.NodeRole;
import java.util.List;
import java.util.Map;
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
    long topologyVersion,
    long timeMs,
    long uptimeMs,
    boolean ready,
    List<String> notReadyReasons,
    long diskUsableBytes,
    long diskTotalBytes,
    Map<String, Object> sections) {

  /** Returns the section mapped to type, or null if the node has none of that name. */
  public <T> @Nullable T findSection(String sectionName, Class<T> type) {
    Object section = sections.get(sectionName);
    return type.isInstance(section) ? type.cast(section) : Json.MAPPER.convertValue(section, type);
  }
}
