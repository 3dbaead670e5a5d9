package com.caravel.adrollup.store.rollup;

import com.caravel.adrollup.store.column.ByteSink;
import com.caravel.adrollup.store.column.ByteSource;
import com.caravel.adrollup.store.column.TableLocation;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.DataFileWriter;
import com.caravel.adrollup.store.file.StoreDirectory;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A temporary file for one table that is too large for the heap. Closing it deletes it. */
final class ScratchFile implements Closeable {
  private final StoreDirectory directory;
  private @Nullable DataFileWriter writer;
  private @Nullable DataFile file;

  ScratchFile(StoreDirectory directory) {
    this.directory = directory;
  }

  /** Returns the sink for the table. The first call creates the file. */
  ByteSink openSink() throws IOException {
    return openWriter();
  }

  /** Maps the finished table at location. The result is valid until {@link #close}. */
  ByteSource mapTable(TableLocation location) throws IOException {
    DataFile mapped =
        DataFile.open(
            directory,
            openWriter().finishFile(location),
            TableLocation.class,
            (opened, _) -> opened);
    file = mapped;
    return mapped.getSource();
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.discard();
    }
    if (writer != null) {
      writer.close();
    }
  }

  private DataFileWriter openWriter() throws IOException {
    if (writer == null) {
      writer = new DataFileWriter(directory, ".tmp");
    }
    return writer;
  }
}
