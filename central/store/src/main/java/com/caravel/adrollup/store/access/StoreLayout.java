package com.caravel.adrollup.store.access;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Progress;
import com.caravel.adrollup.transport.Disk;
import java.io.IOException;
import java.util.function.LongPredicate;

/**
 * What those who copy a store's files need to know of them. Paths are relative to the data
 * directory.
 */
public final class StoreLayout {
  public static final String DIRECTORY = StoreDirectory.PATH;
  public static final String MANIFEST_PATH = Manifest.FILE.path();

  private StoreLayout() {}

  public static String getPath(String fileName) {
    return StoreDirectory.getPath(fileName);
  }

  /** Returns whether the file at path can grow under its name. All others never change. */
  public static boolean isAppendable(String path) {
    return path.endsWith(DictionaryFile.EXTENSION);
  }

  /** Returns the encoded manifest of a snapshot without the watermarks that condition accepts. */
  public static byte[] removeWatermarks(byte[] contents, LongPredicate condition)
      throws IOException {
    Manifest manifest = Manifest.FILE.decode(contents);
    Progress progress = manifest.progress().removeWatermarks((_, timeMs) -> condition.test(timeMs));
    return progress.equals(manifest.progress())
        ? contents
        : Manifest.FILE.encode(
            new Manifest(progress, manifest.dictionaries(), manifest.partitions()));
  }

  /** Reads a file completely, and throws unless its checksums are right. Blocks. */
  public static void verifyFile(Disk disk, FileEntry entry) throws IOException {
    Manifest.verifyFile(disk, entry);
  }
}
