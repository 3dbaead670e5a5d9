package com.caravel.adrollup.store.version;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.BatchCompression;
import com.caravel.adrollup.model.batch.CorruptBatchException;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.store.Conflict;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.file.StoreDirectory;
import com.caravel.adrollup.transport.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The conflicts that this replica has seen, oldest first, in chunks. The oldest chunks are dropped
 * beyond {@link #MAX_ENCODED_BYTES}. They are for diagnosis only. Immutable.
 *
 * <p>Each chunk is a file, named by its index, that holds one batch in the format of {@link
 * BatchCodec}: a winner in each even row, followed by its loser.
 *
 * @param latest the chunk that is not encoded yet
 */
public record ConflictLog(List<Chunk> chunks, long latestIndex, List<Conflict> latest) {
  public static final ConflictLog EMPTY = new ConflictLog(List.of(), 0, List.of());

  /** The number of conflicts from which a chunk is closed. */
  public static final int CHUNK_CONFLICT_COUNT = 1000;

  static final String DIRECTORY_NAME = "conflicts";

  private static final Logger LOG = LoggerFactory.getLogger(ConflictLog.class);
  private static final String DIRECTORY = StoreDirectory.getPath(DIRECTORY_NAME);
  private static final long MAX_ENCODED_BYTES = 32 << 20;

  /** One file's contents. */
  public record Chunk(long index, ByteBuffer encoded) {
    EventBatch decodeRows() {
      return BatchCodec.decode(encoded.duplicate());
    }
  }

  /** Returns the stored log, and deletes its corrupt files. */
  public static ConflictLog read(Disk disk) throws IOException {
    List<Chunk> chunks = new ArrayList<>();
    for (String name : disk.list(DIRECTORY)) {
      String path = DIRECTORY + '/' + name;
      try {
        Chunk chunk = new Chunk(Long.parseLong(name), ByteBuffer.wrap(disk.readAll(path)));
        var _ = chunk.decodeRows();
        chunks.add(chunk);
      } catch (NumberFormatException | CorruptBatchException e) {
        LOG.warn("Deleting the unreadable conflict file {}: {}", path, e.getMessage());
        disk.delete(path);
      }
    }
    if (chunks.isEmpty()) {
      return EMPTY;
    }
    chunks.sort(Comparator.comparingLong(Chunk::index));
    Chunk last = chunks.removeLast();
    return new ConflictLog(chunks, last.index(), Conflict.listConflicts(last.decodeRows()));
  }

  /** Updates the files, which hold the earlier log written. */
  public void write(Disk disk, ConflictLog written) throws IOException {
    disk.createDirectory(DIRECTORY);
    Map<Long, Chunk> obsoleteChunks = new TreeMap<>();
    written.listAllChunks().forEach(chunk -> obsoleteChunks.put(chunk.index(), chunk));
    for (Chunk chunk : listAllChunks()) {
      if (!chunk.equals(obsoleteChunks.remove(chunk.index()))) {
        byte[] contents = new byte[chunk.encoded().remaining()];
        chunk.encoded().duplicate().get(contents);
        disk.writeAtomically(DIRECTORY + '/' + chunk.index(), contents);
      }
    }
    for (long index : obsoleteChunks.keySet()) {
      disk.delete(DIRECTORY + '/' + index);
    }
  }

  /** Decodes one chunk after another. */
  public Stream<EventBatch> streamBatches() {
    return listAllChunks().stream().map(Chunk::decodeRows);
  }

  public ConflictLog removePurged(Retention retention) {
    return retention.purgedAdvertisers().isEmpty()
        ? this
        : new ConflictLog(
            chunks.stream().map(chunk -> removePurgedRows(chunk, retention)).toList(),
            latestIndex,
            latest.stream()
                .filter(conflict -> !retention.isPurged(conflict.winner().advertiser()))
                .toList());
  }

  /**
   * Appends up to {@link #CHUNK_CONFLICT_COUNT} conflicts. May encode a chunk, so call it on a
   * worker.
   */
  public ConflictLog addConflicts(List<Conflict> conflicts) {
    if (conflicts.isEmpty()) {
      return this;
    }
    if (latest.size() < CHUNK_CONFLICT_COUNT) {
      return new ConflictLog(
          chunks, latestIndex, Stream.concat(latest.stream(), conflicts.stream()).toList());
    }
    List<Chunk> keptChunks = listAllChunks();
    long byteCount = keptChunks.stream().mapToLong(chunk -> chunk.encoded().remaining()).sum();
    while (byteCount > MAX_ENCODED_BYTES) {
      byteCount -= keptChunks.removeFirst().encoded().remaining();
    }
    return new ConflictLog(keptChunks, latestIndex + 1, List.copyOf(conflicts));
  }

  private List<Chunk> listAllChunks() {
    List<Chunk> allChunks = new ArrayList<>(chunks);
    if (!latest.isEmpty()) {
      allChunks.add(
          encodeChunk(
              latestIndex,
              EventBatch.of(
                  latest.stream()
                      .flatMap(conflict -> Stream.of(conflict.winner(), conflict.loser()))
                      .toList())));
    }
    return allChunks;
  }

  private static Chunk removePurgedRows(Chunk chunk, Retention retention) {
    EventBatch batch = chunk.decodeRows();
    int[] rows =
        IntStream.range(0, batch.getRowCount())
            .filter(row -> !retention.isPurged(batch.getAdvertisers()[row]))
            .toArray();
    return rows.length == batch.getRowCount()
        ? chunk
        : encodeChunk(chunk.index(), batch.selectRows(rows, rows.length));
  }

  private static Chunk encodeChunk(long index, EventBatch rows) {
    ByteBuffer encoded = BatchCodec.encode(rows, BatchCompression.LZ4);
    // The encoder's buffer has room for incompressible rows.
    return new Chunk(index, ByteBuffer.allocate(encoded.remaining()).put(encoded).flip());
  }
}
