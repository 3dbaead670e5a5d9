package com.caravel.adrollup.store.lifecycle;

import com.caravel.adrollup.store.memtable.Memtable;
import com.caravel.adrollup.store.memtable.MemtableView;
import com.caravel.adrollup.store.version.StoreView;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Counts the memtables that snapshots keep on the heap. Half of the budget is for the store's own
 * two memtables, and half for those of <i>retained</i> snapshots, which may stay open for any time.
 * Folds therefore never wait for a retained snapshot. Any other snapshot is always granted, and
 * delays folds while it exceeds the budget. A <i>revocable</i> one then becomes retained if it
 * fits, and is otherwise told to close. Thread-safe.
 */
final class MemtablePins {
  private final long budgetBytes;
  private final Map<Memtable, Integer> pinCounts = new HashMap<>();
  private final Map<Memtable, Integer> retainedCounts = new HashMap<>();

  /** The revocable pins, oldest first. */
  private final Map<Pin, Runnable> revocations = new LinkedHashMap<>();

  private @Nullable Runnable foldResumption;

  MemtablePins(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Returns the size to which one memtable may grow. */
  static long getMaxMemtableBytes(long budgetBytes) {
    return budgetBytes / 4;
  }

  synchronized Pin addPin(StoreView view) {
    Pin pin = new Pin(listMemtables(view));
    addCounts(pinCounts, pin.memtables, 1);
    return pin;
  }

  /**
   * Returns whether a fold into current may start. If not, resumption runs once after the next
   * release of a pin, on any thread.
   */
  synchronized boolean allowsFold(StoreView current, Runnable resumption) {
    Set<Memtable> memtables = new HashSet<>(listMemtables(current));
    memtables.addAll(pinCounts.keySet());
    if (memtables.stream().mapToLong(Memtable::getHeapBytes).sum() < budgetBytes) {
      return true;
    }
    List.copyOf(revocations.keySet()).forEach(pin -> pin.tryRetain(current));
    memtables.removeAll(retainedCounts.keySet());
    listMemtables(current).forEach(memtables::remove);
    if (memtables.isEmpty()) {
      return true;
    }
    foldResumption = resumption;
    revocations.keySet().stream()
        .flatMap(pin -> pin.memtables.stream())
        .filter(memtables::contains)
        .findFirst()
        .ifPresent(this::revokePins);
    return false;
  }

  /** The pins stay in revocations until their release, so that no later memtable's are revoked. */
  private void revokePins(Memtable memtable) {
    revocations.forEach(
        (pin, revocation) -> {
          if (pin.memtables.contains(memtable) && !pin.revoked) {
            pin.revoked = true;
            revocation.run();
          }
        });
  }

  private static List<Memtable> listMemtables(StoreView view) {
    return view.listMemtables().stream()
        .filter(memtable -> memtable.getRowCount() > 0)
        .map(MemtableView::getMemtable)
        .toList();
  }

  private static void addCounts(
      Map<Memtable, Integer> counts, Collection<Memtable> memtables, int change) {
    memtables.forEach(
        memtable ->
            counts.merge(
                memtable, change, (count, added) -> count + added == 0 ? null : count + added));
  }

  private void resumeFolds() {
    if (foldResumption != null) {
      foldResumption.run();
      foldResumption = null;
    }
  }

  /** One snapshot's references to memtables that have rows. */
  final class Pin {
    private final List<Memtable> memtables;
    private boolean retained;
    private boolean revoked;

    private Pin(List<Memtable> memtables) {
      this.memtables = memtables;
    }

    boolean isEmpty() {
      return memtables.isEmpty();
    }

    /**
     * Makes this pin a retained one and returns true, unless the retained memtables could then
     * exceed half of the budget. The active memtable of current counts with its final size.
     */
    boolean tryRetain(StoreView current) {
      synchronized (MemtablePins.this) {
        Set<Memtable> union = new HashSet<>(retainedCounts.keySet());
        boolean addsMemtable = union.addAll(memtables);
        Memtable active = current.active().getMemtable();
        long byteCount =
            union.stream()
                .mapToLong(
                    memtable ->
                        memtable == active
                            ? getMaxMemtableBytes(budgetBytes)
                            : memtable.getHeapBytes())
                .sum();
        if (!retained && !revoked && (!addsMemtable || byteCount <= budgetBytes / 2)) {
          retained = true;
          revocations.remove(this);
          addCounts(retainedCounts, memtables, 1);
          resumeFolds();
        }
        return retained;
      }
    }

    /** Implements {@link com.caravel.adrollup.store.StoreSnapshot#retainRevocably}. */
    void setRevocation(Runnable revocation) {
      synchronized (MemtablePins.this) {
        revocations.put(this, revocation);
      }
    }

    /** Call it once. */
    void release() {
      synchronized (MemtablePins.this) {
        revocations.remove(this);
        addCounts(pinCounts, memtables, -1);
        if (retained) {
          addCounts(retainedCounts, memtables, -1);
        }
        resumeFolds();
      }
    }
  }
}
