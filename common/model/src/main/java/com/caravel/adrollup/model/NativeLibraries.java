package com.caravel.adrollup.model;

import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Locates the native compression libraries. By default they unpack themselves into the temporary
 * directory at first use, which fails if it is mounted with {@code noexec}.
 */
public final class NativeLibraries {
  private NativeLibraries() {}

  /** Selects the copies that bin/common.sh unpacks beside the jars, if they exist. */
  public static void selectInstalledCopies() {
    String jarUrl =
        NativeLibraries.class.getProtectionDomain().getCodeSource().getLocation().toString();
    Path directory = Path.of(URI.create(jarUrl)).resolveSibling("native");
    Path zstdFile = directory.resolve(System.mapLibraryName("zstd-jni"));
    if (Files.exists(zstdFile)) {
      System.getProperties().putIfAbsent("ZstdNativePath", zstdFile.toString());
      System.getProperties().putIfAbsent("org.xerial.snappy.lib.path", directory.toString());
    }
  }

  /** Loads Zstandard, so that a node without it fails at its start and not during a request. */
  public static void loadZstd() throws IOException {
    try {
      Native.load();
    } catch (LinkageError e) {
      throw new IOException(
          "Cannot load the Zstandard library. It is read from lib/native or, without that"
              + " directory, from java.io.tmpdir, which must not be mounted with noexec: "
              + e.getMessage(),
          e);
    }
  }
}
