package com.caravel.adrollup.store.file;

import com.caravel.adrollup.store.SnapshotDescriptor.FileEntry;
import com.caravel.adrollup.store.column.LittleEndian;
import com.caravel.adrollup.transport.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Verifies the checksum of a whole {@link DataFile} in steps. Not thread-safe. */
public final class ChecksumVerifier {

  private final FileEntry entry;
  private final CRC32C checksum = new CRC32C();
  private long position;

  public ChecksumVerifier(FileEntry entry) {
    this.entry = entry;
  }

  /**
   * Reads up to maxBytes further bytes of file, and returns whether any remain. Throws unless the
   * size and, at the end, the checksum are right.
   */
  public boolean verifyNextBytes(DiskFile file, long maxBytes) throws IOException {
    DataFile.checkSize(entry, file.size());
    long end = entry.sizeBytes() - Integer.BYTES;
    long start = position;
    position += Math.min(maxBytes, end - position);
    DataFile.readChunks(file, start, position, checksum::update);
    if (position == end) {
      ByteBuffer buffer = ByteBuffer.allocate(Integer.BYTES);
      file.read(end, buffer);
      DataFile.checkChecksum(
          StoreDirectory.getPath(entry.name()),
          (int) checksum.getValue(),
          LittleEndian.getInt(buffer.array(), 0));
    }
    return position < end;
  }
}
