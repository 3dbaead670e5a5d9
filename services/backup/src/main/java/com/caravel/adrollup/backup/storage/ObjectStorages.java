package com.caravel.adrollup.backup.storage;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;

/** Opens the directories and S3 buckets that hold backups and the archive. */
public final class ObjectStorages {
  private ObjectStorages() {}

  /** Opens url with the credentials in this process's environment. */
  public static ObjectStorage openStorage(String url) throws IOException {
    return openStorage(url, System.getenv());
  }

  static ObjectStorage openStorage(String url, Map<String, String> variables) throws IOException {
    if (CommonSettings.parseStorageUrl(url).isEmpty()) {
      throw new IOException("The storage URL is empty");
    }
    return url.startsWith("/")
        ? new DirectoryStorage(Path.of(url))
        : new S3Storage(URI.create(url), variables);
  }
}
