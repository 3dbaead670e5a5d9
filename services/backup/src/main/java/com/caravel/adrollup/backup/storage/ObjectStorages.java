package com.caravel.adrollup.backup.storage;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Opens the directories and S3 buckets that hold backups and the archive. */
public final class ObjectStorages {
  /** A client keeps connections and credentials, so it lives as long as the process. */
  private static final Map<String, S3Storage> BUCKETS_BY_URL = new ConcurrentHashMap<>();

  private ObjectStorages() {}

  /** Opens url. A bucket is accessed with the AWS SDK's default credential chain. */
  public static ObjectStorage openStorage(String url) throws IOException {
    if (CommonSettings.parseStorageUrl(url).isEmpty()) {
      throw new IOException("The storage URL is empty");
    }
    return url.startsWith("/")
        ? new DirectoryStorage(Path.of(url))
        : BUCKETS_BY_URL.computeIfAbsent(
            url, _ -> new S3Storage(URI.create(url), S3Storage.MAX_PAGE_SIZE));
  }
}
