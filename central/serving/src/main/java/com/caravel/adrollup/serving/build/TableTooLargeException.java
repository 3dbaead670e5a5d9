package com.caravel.adrollup.serving.build;

import com.caravel.adrollup.model.event.Dimension;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows cannot make a table with the given dimensions and limits. */
public final class TableTooLargeException extends IOException {
  private static final long serialVersionUID = 1;

  private final transient @Nullable Dimension dimension;
  private final boolean needsMemory;

  TableTooLargeException(String message, @Nullable Dimension dimension, boolean needsMemory) {
    super(message);
    this.dimension = dimension;
    this.needsMemory = needsMemory;
  }

  /** Returns the dimension without which the table would be smaller, if it can do without one. */
  public Optional<Dimension> getOmittableDimension() {
    return Optional.ofNullable(dimension);
  }

  /** Returns whether a higher {@link BuildLimits#maxDictionaryBytes} may be enough. */
  public boolean needsMemory() {
    return needsMemory;
  }
}
