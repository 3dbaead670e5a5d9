package com.caravel.adrollup.store;

/** The bodies of a snapshot that another store may lack. Thread-safe while the snapshot is open. */
public interface DifferenceExport {
  long estimateRowCount();

  /** Opens a cursor that returns bodies in no order. All cursors together return each once. */
  RowExport openCursor();
}
