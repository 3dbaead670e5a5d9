package com.caravel.adrollup.transport;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.Json;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A small file that holds one JSON-mapped value and is replaced atomically.
 *
 * <p>Format, big-endian: int32 magic {@code ADST}, int32 CRC-32C of all following bytes, int32
 * formatVersion, UTF-8 JSON.
 *
 * @param formatVersion the version that is written; type must also map the JSON of earlier ones
 */
public record StateFile<T>(String path, int formatVersion, Class<T> type) {
  private static final int MAGIC = 0x41445354;
  private static final int CHECKSUMMED_OFFSET = 8;
  private static final int HEADER_BYTES = 12;

  /**
   * Returns the stored value, or null if the file does not exist.
   *
   * @throws CorruptFileException if the magic number or checksum is wrong
   * @throws UnsupportedFormatException if the file has a later formatVersion
   */
  public @Nullable T read(Disk disk) throws IOException {
    return disk.exists(path) ? decode(disk.readAll(path)) : null;
  }

  /** Durably replaces the value. Writes to one path must not overlap. */
  public void write(Disk disk, T value) throws IOException {
    disk.writeAtomically(path, encode(value));
  }

  public byte[] encode(T value) {
    byte[] json = Json.toBytes(value);
    byte[] contents = new byte[HEADER_BYTES + json.length];
    ByteBuffer buffer =
        ByteBuffer.wrap(contents).putInt(MAGIC).putInt(0).putInt(formatVersion).put(json);
    buffer.putInt(Integer.BYTES, computeChecksum(contents));
    return contents;
  }

  public T decode(byte[] contents) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(contents);
    if (contents.length < HEADER_BYTES || buffer.getInt() != MAGIC) {
      throw new CorruptFileException(path, "it does not start with magic=%08x".formatted(MAGIC));
    }
    int expectedChecksum = buffer.getInt();
    int actualChecksum = computeChecksum(contents);
    if (actualChecksum != expectedChecksum) {
      throw new CorruptFileException(
          path, "checksum=%08x, expected %08x".formatted(actualChecksum, expectedChecksum));
    }
    UnsupportedFormatException.checkVersion("File " + path, buffer.getInt(), formatVersion);
    return Json.fromBytes(buffer, type);
  }

  private static int computeChecksum(byte[] contents) {
    return Checksums.computeChecksum(
        contents, CHECKSUMMED_OFFSET, contents.length - CHECKSUMMED_OFFSET);
  }
}
