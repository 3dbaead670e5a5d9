package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.store.CorruptStoreException;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * A corrupt segment is reported as corrupt, or still gives the original values. The input is a list
 * of edits, each a uint16 position and the byte to store there.
 */
final class SegmentTarget implements FuzzTarget {
  private static final int EDIT_BYTES = 3;

  private final StoreDirectory directory = new StoreDirectory(Samples.createStore(), _ -> {});
  private final Segment original;
  private final byte[] originalBytes;
  private final LongBuffer originalValues;

  SegmentTarget() {
    try {
      original =
          Objects.requireNonNull(Manifest.FILE.read(directory.getDisk()))
              .openFiles(directory)
              .partitions()
              .getFirst()
              .segments()
              .getFirst();
      originalBytes =
          directory.getDisk().readAll(StoreDirectory.getPath(original.getFile().getEntry().name()));
      originalValues = readValues(original);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public List<byte[]> createSeeds() {
    return List.of(new byte[] {0, 0, originalBytes[0], 0, 1, originalBytes[1]});
  }

  @Override
  public boolean checkInput(byte[] input) {
    byte[] corrupt = originalBytes.clone();
    for (ByteBuffer edits = ByteBuffer.wrap(input); edits.remaining() >= EDIT_BYTES; ) {
      corrupt[edits.getChar() % corrupt.length] = edits.get();
    }
    try {
      directory.getDisk().writeAtomically(StoreDirectory.getPath("corrupt"), corrupt);
      Segment segment =
          Segment.open(
              directory,
              new SnapshotDescriptor.FileEntry("corrupt", corrupt.length),
              original.getDictionary());
      Samples.checkEqual(originalValues, readValues(segment));
      return true;
    } catch (IOException | CorruptStoreException e) {
      return false;
    }
  }

  private static LongBuffer readValues(Segment segment) {
    LongStream.Builder values = LongStream.builder();
    for (TableLocation location :
        List.of(segment.getMetadata().rows(), segment.getMetadata().sections())) {
      Table table = Table.open(segment.getFile().getSource(), location);
      ReadBuffers buffers = new ReadBuffers();
      long[] columnValues = new long[location.rowCount()];
      for (int column = 0; column < location.columnCount(); column++) {
        table.readLongs(buffers, column, 0, columnValues.length, columnValues);
        Arrays.stream(columnValues).forEach(values);
      }
    }
    return LongBuffer.wrap(values.build().toArray());
  }
}
