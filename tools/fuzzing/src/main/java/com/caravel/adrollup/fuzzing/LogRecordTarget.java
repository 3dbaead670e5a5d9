package com.caravel.adrollup.fuzzing;

import com.caravel.adrollup.log.LogRecord;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import java.nio.ByteBuffer;
import java.util.List;

/** Log bytes are rejected, or consist of exactly the records that salvaging finds in them. */
final class LogRecordTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    return List.of(
        LogRecord.create(Samples.STREAM, 5, 1_000, 1, ByteBuffer.allocate(16)).getBatch().array());
  }

  @Override
  public boolean checkInput(byte[] input) {
    ByteBuffer bytes = ByteBuffer.wrap(Samples.repairChecksum(input));
    try {
      List<ByteBuffer> salvaged =
          LogRecord.salvageAll(Samples.STREAM, bytes).stream().map(LogRecord::getBatch).toList();

      Samples.checkEqual(
          salvaged,
          LogRecord.decodeAll(Samples.STREAM, bytes).stream().map(LogRecord::getBatch).toList());
      return true;
    } catch (ServiceException e) {
      return false;
    } catch (UnsupportedFormatException e) {
      // A record of a later release must stop the node instead of being dropped as corruption.
      return false;
    }
  }
}
