package com.caravel.adrollup.transport.system;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates threads with a positive nice value on Linux, where the JVM ignores {@link
 * Thread#setPriority}. Elsewhere they have the normal priority.
 */
public record LowPriorityThreadFactory(ThreadFactory delegate) implements ThreadFactory {
  private static final Logger LOGGER = LoggerFactory.getLogger(LowPriorityThreadFactory.class);
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  /** A tenth of the normal weight. A starved thread would delay safepoints and lock waiters. */
  private static final int NICE_VALUE = 10;

  @Override
  public Thread newThread(Runnable task) {
    return delegate.newThread(
        () -> {
          if (System.getProperty("os.name").equals("Linux")) {
            lowerPriority();
          }
          task.run();
        });
  }

  private static void lowerPriority() {
    Linker linker = Linker.nativeLinker();
    ValueLayout.OfInt integer = ValueLayout.JAVA_INT;
    try {
      int status =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("setpriority"),
                      FunctionDescriptor.of(integer, integer, integer, integer))
                  .invokeExact(PRIO_PROCESS, CALLING_THREAD, NICE_VALUE);
      if (status != 0) {
        LOGGER.debug("setpriority refused niceValue={}", NICE_VALUE);
      }
    } catch (Throwable e) {
      LOGGER.warn("Cannot call setpriority; the thread keeps its priority", e);
    }
  }
}
