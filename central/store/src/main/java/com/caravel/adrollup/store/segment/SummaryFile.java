package com.caravel.adrollup.store.segment;

import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.file.DataFile;
import com.caravel.adrollup.store.file.StoreDirectory;
import java.io.IOException;

/** A file with sums of a partition's rows: a cube, or rollups. */
public interface SummaryFile {
  DataFile getFile();

  /** Opens the file again, with a dictionary in which its codes have the same meaning. */
  SummaryFile reopen(StoreDirectory storeDirectory, Dictionary newDictionary) throws IOException;
}
