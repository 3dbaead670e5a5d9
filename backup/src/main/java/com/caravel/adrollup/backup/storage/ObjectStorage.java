package com.caravel.adrollup.backup.storage;

import com.caravel.adrollup.model.settings.CommonSettings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** Objects under slash-separated keys. Thread-safe; methods block. */
public interface ObjectStorage {
  /**
   * Opens a value of {@code backup_url}.
   *
   * @param variables the process environment, which holds the credentials for S3
   */
  static ObjectStorage open(String url, Map<String, String> variables) throws IOException {
    if (CommonSettings.BACKUP_URL.parseValue(url).isEmpty()) {
      throw new IOException("backup_url is empty");
    }
    return url.startsWith("/")
        ? new DirectoryStorage(Path.of(url))
        : new S3Storage(URI.create(url), variables);
  }

  /** Creates or replaces an object, atomically and durably. */
  void putObject(String key, byte[] contents) throws IOException;

  byte[] getObject(String key) throws IOException;

  /** Returns the sorted last segments of the keys in directory, which has no subdirectories. */
  List<String> listNames(String directory) throws IOException;

  /** Deletes an object if it exists. */
  void deleteObject(String key) throws IOException;
}
