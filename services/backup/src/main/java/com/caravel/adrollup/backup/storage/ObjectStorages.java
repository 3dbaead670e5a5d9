package com.caravel.adrollup.backup.storage;

import com.caravel.adrollup.model.settings.CommonSettings;
import com.caravel.adrollup.transport.ObjectStorage;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Opens the directories and S3 buckets that hold backups and the archive. */
public final class ObjectStorages {
  /** A client keeps connections and credentials, so it lives as long as the process. */
  private static final Map<String, S3Storage> BUCKETS_BY_URL = new ConcurrentHashMap<>();

  /** Java reports ENOSPC and EDQUOT only as text, and S3 servers have no common error code. */
  private static final Pattern OUT_OF_SPACE_MESSAGE =
      Pattern.compile("(?i)no space left|quota ?exceeded|insufficient ?storage|StorageFull");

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

  /** Returns whether failure, or one of its causes, reports a full storage or an exceeded quota. */
  public static boolean isOutOfSpace(Throwable failure) {
    Throwable cause = failure.getCause();
    return OUT_OF_SPACE_MESSAGE.matcher(failure.toString()).find()
        || (cause != null && isOutOfSpace(cause));
  }
}
