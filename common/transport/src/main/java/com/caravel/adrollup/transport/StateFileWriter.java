package com.caravel.adrollup.transport;

import org.jspecify.annotations.Nullable;

/** Writes the latest value of a {@link StateFile} in the background. Event loop only. */
public final class StateFileWriter<T> {
  private final NodeEnvironment environment;
  private final StateFile<T> file;
  private @Nullable T pendingValue;
  private boolean writing;

  public StateFileWriter(NodeEnvironment environment, StateFile<T> file) {
    this.environment = environment;
    this.file = file;
  }

  /** Writes value, which must be immutable, unless a later call replaces it first. */
  public void writeValue(T value) {
    pendingValue = value;
    writePending();
  }

  /** Repeats a write that has failed, such as on a full disk. Call it regularly. */
  public void writePending() {
    T value = pendingValue;
    if (value == null || writing) {
      return;
    }
    pendingValue = null;
    writing = true;
    var _ =
        environment
            .loop()
            .offload(
                WorkerPool.DISK,
                () -> {
                  file.write(environment.disk(), value);
                  return true;
                })
            .whenComplete(
                (_, failure) -> {
                  writing = false;
                  if (failure == null) {
                    writePending();
                  } else if (pendingValue == null) {
                    pendingValue = value;
                  }
                });
  }
}
