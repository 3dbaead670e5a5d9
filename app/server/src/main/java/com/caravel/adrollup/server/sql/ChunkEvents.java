package com.caravel.adrollup.server.sql;

import com.caravel.adrollup.model.batch.BatchCodec;
import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.Event;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.LongFunction;

/** The events of an export. It decodes one batch at a time, and reads a chunk when it needs one. */
final class ChunkEvents implements Iterator<Event> {
  private final LongFunction<List<ByteBuffer>> chunkReader;
  private List<ByteBuffer> chunk;
  private long chunkIndex;
  private int batchIndex;
  private EventBatch batch = EventBatch.of(List.of());
  private int rowIndex;

  /** {@code chunkReader} returns the encoded batches of a chunk, and none after the last. */
  ChunkEvents(List<ByteBuffer> firstChunk, LongFunction<List<ByteBuffer>> chunkReader) {
    this.chunkReader = chunkReader;
    chunk = firstChunk;
  }

  @Override
  public boolean hasNext() {
    while (rowIndex == batch.getRowCount() && !chunk.isEmpty()) {
      if (batchIndex < chunk.size()) {
        batch = BatchCodec.decode(chunk.get(batchIndex++));
        rowIndex = 0;
      } else {
        chunk = chunkReader.apply(++chunkIndex);
        batchIndex = 0;
      }
    }
    return rowIndex < batch.getRowCount();
  }

  @Override
  public Event next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return batch.getEvent(rowIndex++);
  }
}
