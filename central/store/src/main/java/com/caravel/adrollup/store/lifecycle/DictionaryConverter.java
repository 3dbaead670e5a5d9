package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.dictionary.Dictionary;
import com.caravel.adrollup.store.dictionary.DictionaryFile;
import com.caravel.adrollup.store.version.Contents;
import com.caravel.adrollup.store.version.StoreView;
import com.caravel.adrollup.transport.WorkerPool;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Ends the dictionary generation of an idle store when it is due, and replaces the logs of ended
 * generations that no flush has converted. For the event loop only.
 */
record DictionaryConverter(StoreState state, Flusher flusher, WriteScheduler scheduler) {
  /** Ends or converts one generation, and completes with whether it did. */
  CompletableFuture<Boolean> runStep() {
    StoreView view = state.getView();
    for (DictionaryFile file : view.version().getContents().dictionaries()) {
      if (file.isLog() && !view.hasMemtable(file.dictionary())) {
        return state.runPinned(
            pinned -> replaceLog(file.dictionary(), pinned.version().getContents()));
      }
    }
    return flusher.isGenerationDue()
        ? scheduler.requestFlush().thenApply(_ -> true)
        : CompletableFuture.completedFuture(false);
  }

  private CompletableFuture<Boolean> replaceLog(Dictionary dictionary, Contents contents) {
    if (!dictionary.isImmutable() && !contents.usesDictionary(dictionary)) {
      return commitReplacement(dictionary, List.of());
    }
    return state
        .getLoop()
        .offload(
            WorkerPool.BACKGROUND,
            () -> {
              dictionary.makeImmutable(state.getDirectory(), state.createParallelTasks());
              return DictionaryFile.ofImmutable(dictionary);
            })
        .thenCompose(file -> commitReplacement(dictionary, List.of(file)));
  }

  private CompletableFuture<Boolean> commitReplacement(
      Dictionary dictionary, List<DictionaryFile> replacements) {
    return state
        .commitChange(
            contents -> {
              // The partitions of dictionary may have been replaced meanwhile.
              Contents result =
                  contents
                      .replaceDictionary(dictionary, replacements)
                      .replacePartitions(List.of(), List.of());
              if (result.findDictionaryFile(dictionary).isEmpty()) {
                state
                    .getDirectory()
                    .deleteLater(replacements.stream().map(file -> file.entry().name()).toList());
              }
              return result;
            },
            UnaryOperator.identity())
        .thenApply(_ -> true);
  }
}
