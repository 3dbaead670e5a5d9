package com.caravel.adrollup.serving.lifecycle;

import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.serving.table.CorruptTableException;
import com.caravel.adrollup.serving.table.ServingTable;
import com.caravel.adrollup.serving.table.TableFile;
import com.caravel.adrollup.transport.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A table's file on this node, which is mapped on demand. Thread-safe. */
public final class StoredTable {
  private final Disk disk;
  private final String path;
  private final TableManifest manifest;
  private final long sizeBytes;
  private final boolean isJoinable;
  private @Nullable ServingTable mapping;
  private int readerCount;
  private boolean unmapsWhenIdle;

  private StoredTable(
      Disk disk, String path, TableManifest manifest, long sizeBytes, boolean isJoinable) {
    this.isJoinable = isJoinable;
    this.disk = disk;
    this.path = path;
    this.manifest = manifest;
    this.sizeBytes = sizeBytes;
  }

  /** Reads the manifest of the file at {@code path}. It blocks. */
  static StoredTable readManifest(Disk disk, String path) throws IOException {
    try (TableFile table = TableFile.open(disk, path)) {
      TableManifest manifest = parseManifest(table);
      return new StoredTable(
          disk, path, manifest, table.getSizeBytes(), MultiDayLayout.isJoinable(table, manifest));
    }
  }

  public TableManifest getManifest() {
    return manifest;
  }

  /**
   * Returns the open table, which the caller must {@link #release}. It blocks, and throws {@link
   * CorruptTableException} if the file is missing, unreadable or another table.
   */
  public ServingTable acquire() {
    synchronized (this) {
      if (mapping != null) {
        readerCount++;
        return mapping;
      }
    }
    // The event loop takes the lock too, so the disk is read without it.
    ServingTable opened = openTable();
    ServingTable shared;
    synchronized (this) {
      shared = Objects.requireNonNullElse(mapping, opened);
      mapping = shared;
      readerCount++;
    }
    if (!shared.equals(opened)) {
      opened.close();
    }
    return shared;
  }

  public void release() {
    synchronized (this) {
      readerCount--;
    }
    unmapIfIdle();
  }

  TableId getId() {
    return manifest.id();
  }

  String getPath() {
    return path;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  StoredTable withPath(String newPath) {
    return new StoredTable(disk, newPath, manifest, sizeBytes, isJoinable);
  }

  /** See {@link MultiDayLayout#isJoinable}. */
  boolean isJoinable() {
    return isJoinable;
  }

  /** Sets whether the mapping ends with its last reader. */
  synchronized void setUnmapsWhenIdle(boolean unmaps) {
    unmapsWhenIdle = unmaps;
  }

  /**
   * Applies {@link #setUnmapsWhenIdle} now. Unmapping pauses other threads, so call it on a worker.
   */
  void unmapIfIdle() {
    ServingTable idle;
    synchronized (this) {
      idle = unmapsWhenIdle && readerCount == 0 ? mapping : null;
      mapping = idle == null ? mapping : null;
    }
    if (idle != null) {
      idle.close();
    }
  }

  /** Opens a mapping that the caller closes. It throws like {@link #acquire}. */
  ServingTable openTable() {
    try {
      ServingTable table = TableFile.open(disk, path);
      try {
        TableId actualId = parseManifest(table).id();
        if (!actualId.equals(getId())) {
          throw new IOException("It holds " + actualId);
        }
        return table;
      } catch (IOException e) {
        table.close();
        throw e;
      }
    } catch (IOException e) {
      throw new CorruptTableException(path, e.toString());
    }
  }

  private static TableManifest parseManifest(ServingTable table) throws IOException {
    return Json.fromBytes(ByteBuffer.wrap(table.getAttachment()), TableManifest.class);
  }
}
