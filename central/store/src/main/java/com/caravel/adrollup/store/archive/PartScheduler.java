package com.caravel.adrollup.store.archive;

import java.io.IOException;

/** Decides how many parts of one file are transferred at once. */
public interface PartScheduler {
  /** Uses only the calling thread. */
  PartScheduler SEQUENTIAL =
      (indexes, task, consumer) -> {
        for (int index : indexes) {
          consumer.acceptPart(task.processPart(index));
        }
      };

  /** Reads or writes a part, and returns its bytes. Thread-safe. */
  @FunctionalInterface
  interface PartTask {
    byte[] processPart(int index) throws IOException;
  }

  /** Receives the bytes of a part. */
  @FunctionalInterface
  interface PartConsumer {
    void acceptPart(byte[] part) throws IOException;
  }

  /**
   * Runs task for each index, and passes the results in order to consumer, on the calling thread.
   */
  void processParts(int[] indexes, PartTask task, PartConsumer consumer) throws IOException;
}
