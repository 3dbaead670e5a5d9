package com.caravel.adrollup.transport;

import java.io.IOException;

/**
 * A read of an open file failed, as at a bad sector. Unlike a failure to open a file, it cannot be
 * due to permissions or to a lack of file descriptors.
 */
public final class UnreadableFileException extends IOException {
  private static final long serialVersionUID = 1L;

  public UnreadableFileException(String path, IOException cause) {
    super("File %s cannot be read: %s".formatted(path, cause.getMessage()), cause);
  }
}
