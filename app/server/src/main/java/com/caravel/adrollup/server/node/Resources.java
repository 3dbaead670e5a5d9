package com.caravel.adrollup.server.node;

import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes resources in reverse order of their addition, and continues after a failure. Thread-safe.
 */
final class Resources implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Resources.class);

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  private volatile boolean closing;

  boolean isClosing() {
    return closing;
  }

  synchronized <T extends AutoCloseable> T add(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public synchronized void close() {
    closing = true;
    while (!resources.isEmpty()) {
      AutoCloseable resource = resources.pop();
      try {
        resource.close();
      } catch (Exception e) {
        LOGGER.warn("Cannot close resource={}", resource, e);
      }
    }
  }
}
