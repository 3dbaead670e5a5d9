package com.caravel.adrollup.model;

import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * A bounded pool of reusable objects, for callers on virtual threads, where a ThreadLocal would
 * never be reused. The most recently released object is reused first, because it is the most likely
 * to be in the CPU cache. Thread-safe.
 */
public final class ObjectPool<T> {
  private final ArrayDeque<T> idleObjects = new ArrayDeque<>();
  private final int maxIdleCount = 2 * Runtime.getRuntime().availableProcessors();
  private final Supplier<T> factory;

  public ObjectPool(Supplier<T> factory) {
    this.factory = factory;
  }

  /** Returns an idle object, or a new one if there is none. Releasing it is optional. */
  public T acquire() {
    T object;
    synchronized (this) {
      object = idleObjects.pollLast();
    }
    return object == null ? factory.get() : object;
  }

  /** Makes object available for reuse, unless the pool is full. */
  public synchronized void release(T object) {
    if (idleObjects.size() < maxIdleCount) {
      idleObjects.addLast(object);
    }
  }
}
