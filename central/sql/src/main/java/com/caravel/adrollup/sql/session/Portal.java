package com.caravel.adrollup.sql.session;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A command with its parameters, which starts when its first row is read. Cursors are portals too.
 */
public final class Portal implements AutoCloseable {
  private final PreparedCommand command;
  private final Supplier<StatementResult> starter;
  private final List<Boolean> binaryFlags;
  private final boolean isHeld;
  private @Nullable StatementResult result;

  /** A portal that {@code isHeld} outlives its transaction. */
  Portal(
      PreparedCommand command,
      Supplier<StatementResult> starter,
      List<Boolean> binaryFlags,
      boolean isHeld) {
    this.command = command;
    this.starter = starter;
    this.binaryFlags = binaryFlags;
    this.isHeld = isHeld;
  }

  public PreparedCommand getCommand() {
    return command;
  }

  /** Returns whether the client has asked for the binary form of a column. */
  public boolean isBinary(int columnIndex) {
    return !binaryFlags.isEmpty() && binaryFlags.get(binaryFlags.size() == 1 ? 0 : columnIndex);
  }

  public StatementResult getResult() {
    if (result == null) {
      result = starter.get();
    }
    return result;
  }

  boolean isHeld() {
    return isHeld;
  }

  @Override
  public void close() {
    if (result != null) {
      result.close();
    }
  }
}
