package com.caravel.adrollup.export.format;

import java.io.IOException;
import java.io.OutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;

/** Presents a stream as a new file. Closing it leaves the stream open. */
final class StreamFile extends PositionOutputStream implements OutputFile {
  private final OutputStream output;
  private long position;

  StreamFile(OutputStream output) {
    this.output = output;
  }

  @Override
  public void write(int value) throws IOException {
    output.write(value);
    position++;
  }

  @Override
  public void write(byte[] source, int offset, int length) throws IOException {
    output.write(source, offset, length);
    position += length;
  }

  @Override
  public long getPos() {
    return position;
  }

  @Override
  public PositionOutputStream create(long blockSizeHint) {
    return this;
  }

  @Override
  public PositionOutputStream createOrOverwrite(long blockSizeHint) {
    return this;
  }

  @Override
  public boolean supportsBlockSize() {
    return false;
  }

  @Override
  public long defaultBlockSize() {
    return 0;
  }
}
