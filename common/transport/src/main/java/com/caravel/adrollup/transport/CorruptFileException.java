package com.caravel.adrollup.transport;

import java.io.IOException;

/** A file's contents do not match its format or checksum. */
public class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1L;

  public CorruptFileException(String path, String problem) {
    super("File %s is corrupt: %s".formatted(path, problem));
  }
}
