package com.caravel.adrollup.store.version;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.store.Retention;
import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.memtable.MemtableView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a store holds at one moment. Immutable.
 *
 * @param flushing the memtable that is being flushed, if any
 * @param active the memtable that receives folds
 */
public record StoreView(
    Version version, @Nullable MemtableView flushing, MemtableView active, Progress progress) {
  /** Creates a view without unflushed rows, which continues the newest dictionary of version. */
  public static StoreView createFlushed(Version version, Progress progress) {
    List<DictionaryFile> dictionaries = version.getContents().dictionaries();
    Dictionary dictionary =
        dictionaries.isEmpty()
                || !dictionaries.getLast().dictionary().isAppendable()
                || progress.retention().hasPurgedAdvertiser(dictionaries.getLast().dictionary())
            ? new Dictionary()
            : dictionaries.getLast().dictionary();
    return new StoreView(version, null, new Memtable(dictionary, 0).createView(), progress);
  }

  public List<MemtableView> listMemtables() {
    return flushing == null ? List.of(active) : List.of(flushing, active);
  }

  /** Returns whether a memtable has the codes of dictionary, which may then still grow. */
  public boolean hasMemtable(Dictionary dictionary) {
    return listMemtables().stream().anyMatch(memtable -> memtable.getDictionary() == dictionary);
  }

  public Retention getDurableRetention() {
    return version.getContents().progress().retention();
  }

  public Coverage getDurableCoverage() {
    return version.getContents().progress().coverage();
  }

  public StoreView withVersion(Version newVersion) {
    return new StoreView(newVersion, flushing, active, progress);
  }

  public StoreView withMemtables(@Nullable MemtableView newFlushing, MemtableView newActive) {
    return new StoreView(version, newFlushing, newActive, progress);
  }

  /** Returns a view of the same version whose only memtable is empty and never grows. */
  public StoreView withoutMemtables() {
    return withMemtables(null, new Memtable(active.getDictionary(), 0).createView());
  }

  public StoreView addFold(MemtableView newActive, Progress addedProgress) {
    return new StoreView(version, flushing, newActive, progress.union(addedProgress));
  }

  public StoreView withProgress(Progress newProgress) {
    return new StoreView(version, flushing, active, newProgress);
  }
}
