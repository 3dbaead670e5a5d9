package com.caravel.adrollup.model.batch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** The compression of an encoded batch's body. journal/batch-format.md compares them. */
public enum BatchCompression {
  /** For transfers within a site, where CPU time costs more than bandwidth. */
  NONE(0),
  /** One LZ4 block. */
  LZ4(1),
  /** One Zstandard frame. */
  ZSTD(2);

  private static final int ZSTD_LEVEL = 1;

  private final byte code;

  BatchCompression(int code) {
    this.code = (byte) code;
  }

  static BatchCompression fromCode(int code) {
    return values()[CorruptBatchException.checkRange("compression", code, 0, values().length - 1)];
  }

  byte getCode() {
    return code;
  }

  /** Returns an upper bound of the compressed size of byteCount bytes, for every compression. */
  static int getMaxCompressedLength(int byteCount) {
    return byteCount + byteCount / 128 + 128;
  }

  /** Compresses source[0, length) to target[targetStart], and returns the compressed length. */
  int compress(byte[] source, int length, byte[] target, int targetStart) {
    int capacity = target.length - targetStart;
    return switch (this) {
      case NONE -> {
        System.arraycopy(source, 0, target, targetStart, length);
        yield length;
      }
      case LZ4 ->
          Lz4Holder.FACTORY
              .fastCompressor()
              .compress(source, 0, length, target, targetStart, capacity);
      case ZSTD ->
          (int)
              Zstd.compressByteArray(target, targetStart, capacity, source, 0, length, ZSTD_LEVEL);
    };
  }

  /**
   * Returns the decompressed form of source[start, start + length), which shares source or scratch.
   *
   * @param scratch has at least expectedLength bytes, unless this is NONE
   */
  ByteBuffer decompress(byte[] source, int start, int length, byte[] scratch, int expectedLength) {
    long actualLength =
        switch (this) {
          case NONE -> length;
          case LZ4 -> Lz4Holder.decompress(source, start, length, scratch, expectedLength);
          case ZSTD -> ZstdHolder.decompress(source, start, length, scratch, expectedLength);
        };
    if (actualLength != expectedLength) {
      throw new CorruptBatchException(
          "the body has %d bytes; expected %d".formatted(actualLength, expectedLength));
    }
    return this == NONE
        ? ByteBuffer.wrap(source, start, length)
        : ByteBuffer.wrap(scratch, 0, expectedLength);
  }

  /** Only the holders catch a library's exception, so that NONE works without the libraries. */
  private static final class ZstdHolder {
    static long decompress(byte[] source, int start, int length, byte[] target, int capacity) {
      try {
        return Zstd.decompressByteArray(target, 0, capacity, source, start, length);
      } catch (ZstdException e) {
        throw new CorruptBatchException("the body is not valid ZSTD", e);
      }
    }
  }

  /** Loads the native library on first use. */
  private static final class Lz4Holder {
    static final LZ4Factory FACTORY = LZ4Factory.fastestInstance();

    // The library deletes its extracted copy only at a normal exit. A mapped file can be unlinked.
    static {
      try (Stream<String> mappings = Files.lines(Path.of("/proc/self/maps"))) {
        for (String mapping :
            mappings.filter(line -> line.matches(".*/liblz4-java-\\d+\\.so")).toList()) {
          Files.deleteIfExists(Path.of(mapping.substring(mapping.indexOf('/'))));
        }
      } catch (IOException | UncheckedIOException _) {
        // Without procfs, a later process deletes the file once it is old.
      }
    }

    static int decompress(byte[] source, int start, int length, byte[] target, int capacity) {
      try {
        return FACTORY.safeDecompressor().decompress(source, start, length, target, 0, capacity);
      } catch (LZ4Exception e) {
        throw new CorruptBatchException("the body is not valid LZ4", e);
      }
    }
  }
}
