package com.caravel.adrollup.transport;

import java.io.IOException;
import java.util.List;

/**
 * Objects under slash-separated keys, outside the node. Reading a missing object throws {@link
 * java.nio.file.NoSuchFileException}. Thread-safe; methods block.
 */
public interface ObjectStorage {
  /** Opens the storage that a setting names. */
  @FunctionalInterface
  interface Factory {
    Factory NONE =
        url -> {
          throw new IOException("This process cannot open url=" + url);
        };

    ObjectStorage openStorage(String url) throws IOException;
  }

  /** Creates or replaces an object, atomically and durably. */
  void putObject(String key, byte[] contents) throws IOException;

  byte[] getObject(String key) throws IOException;

  /** Returns length bytes from offset. A client may be waiting, so the timeouts are short. */
  byte[] getRange(String key, long offset, int length) throws IOException;

  /** Returns the sorted last segments of the keys in directory, which has no subdirectories. */
  List<String> listNames(String directory) throws IOException;

  /** Deletes an object if it exists. */
  void deleteObject(String key) throws IOException;
}
