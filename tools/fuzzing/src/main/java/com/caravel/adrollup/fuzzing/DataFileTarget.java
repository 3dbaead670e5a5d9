package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.model.event.DimensionGroup;
import com.caravel.adrollup.model.event.Measure;
import com.caravel.adrollup.store.ReadBuffers;
import com.caravel.adrollup.store.Scan;
import com.caravel.adrollup.store.SnapshotDescriptor;
import com.caravel.adrollup.store.column.Table;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.cube.CubeFile;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.error.CorruptStoreException;
import com.caravel.adrollup.store.file.CorruptionListener;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.store.row.Sections;
import com.caravel.adrollup.store.segment.Segment;
import com.caravel.adrollup.store.version.Manifest;
import com.caravel.adrollup.store.version.Partition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/**
 * A corrupt file of the store is reported as corrupt, or still gives the original values. The input
 * is a list of edits, each a uint16 position and the byte to store there.
 */
final class DataFileTarget implements FuzzTarget {
  private static final int EDIT_BYTES = 3;

  /** Opens a file and passes all of its values to values. */
  private interface FileDecoder {
    void readValues(
        StoreDirectory directory,
        SnapshotDescriptor.FileEntry entry,
        Dictionary dictionary,
        LongConsumer values)
        throws IOException;
  }

  private final StoreDirectory directory =
      new StoreDirectory(Samples.createStore(), CorruptionListener.NONE);
  private final FileDecoder decoder;
  private final Dictionary dictionary;
  private final byte[] originalBytes;
  private final LongBuffer originalValues;

  private DataFileTarget(Function<Partition, DataFile> selector, FileDecoder decoder) {
    this.decoder = decoder;
    try {
      Partition partition =
          Objects.requireNonNull(Manifest.FILE.read(directory.getDisk()))
              .openFiles(directory)
              .partitions()
              .getFirst();
      dictionary = partition.getDictionary();
      SnapshotDescriptor.FileEntry entry = selector.apply(partition).getEntry();
      originalBytes = directory.getDisk().readAll(StoreDirectory.getPath(entry.name()));
      originalValues = readValues(entry);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static DataFileTarget createForSegment() {
    return new DataFileTarget(
        partition -> partition.segments().getFirst().getFile(), DataFileTarget::readSegment);
  }

  static DataFileTarget createForCube() {
    return new DataFileTarget(
        partition -> Objects.requireNonNull(partition.rollups()).getFile(),
        DataFileTarget::readCube);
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
      Samples.checkEqual(
          originalValues, readValues(new SnapshotDescriptor.FileEntry("corrupt", corrupt.length)));
      return true;
    } catch (IOException | CorruptStoreException e) {
      return false;
    }
  }

  private LongBuffer readValues(SnapshotDescriptor.FileEntry entry) throws IOException {
    LongStream.Builder values = LongStream.builder();
    decoder.readValues(directory, entry, dictionary, values);
    return LongBuffer.wrap(values.build().toArray());
  }

  private static void readSegment(
      StoreDirectory directory,
      SnapshotDescriptor.FileEntry entry,
      Dictionary dictionary,
      LongConsumer values)
      throws IOException {
    Segment segment = Segment.open(directory, entry, dictionary);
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
  }

  private static void readCube(
      StoreDirectory directory,
      SnapshotDescriptor.FileEntry entry,
      Dictionary dictionary,
      LongConsumer values)
      throws IOException {
    CubeFile cube = CubeFile.open(directory, entry, dictionary);
    ReadBuffers buffers = new ReadBuffers();
    for (int code = 0; code < Samples.ADVERTISER_COUNT; code++) {
      int sectionId = Sections.getLiveSection(code);
      Objects.requireNonNull(
              cube.findSection(buffers, sectionId, Sections.getAdvertiser(dictionary, sectionId)))
          .listRollups()
          .forEach(table -> table.scans().forEach(scan -> readScan(scan, buffers, values)));
    }
  }

  private static void readScan(Scan scan, ReadBuffers buffers, LongConsumer values) {
    for (int row = 0, rowCount; row < scan.getRowCount(); row += rowCount) {
      rowCount = scan.countBatchRows(buffers, row);
      int[] codes = new int[rowCount];
      for (DimensionGroup group : DimensionGroup.ALL) {
        scan.readTupleCodes(buffers, group, row, rowCount, codes);
        Arrays.stream(codes).forEach(values::accept);
      }
      long[] columnValues = new long[rowCount];
      scan.readTimesMs(buffers, row, rowCount, columnValues);
      Arrays.stream(columnValues).forEach(values);
      for (Measure measure : Measure.BUILT_IN) {
        scan.readMeasure(buffers, measure, row, rowCount, columnValues);
        Arrays.stream(columnValues).forEach(values);
      }
    }
  }
}
