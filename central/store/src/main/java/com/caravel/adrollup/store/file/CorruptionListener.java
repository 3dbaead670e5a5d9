package com.caravel.adrollup.store.file;

/** Receives what readers find wrong with a store's files, on any thread. */
public interface CorruptionListener {
  /** Ignores all reports. */
  CorruptionListener NONE =
      new CorruptionListener() {
        @Override
        public void reportCorruptFile(String fileName, String description) {}

        @Override
        public void reportWrongRows(long dayStartMs, String description) {}
      };

  /** Reports that a file is corrupt, missing or unreadable. */
  void reportCorruptFile(String fileName, String description);

  /** Reports that the rows of a UTC day are wrong for a reason that no checksum shows. */
  void reportWrongRows(long dayStartMs, String description);
}
