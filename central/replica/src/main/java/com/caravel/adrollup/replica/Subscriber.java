package com.caravel.adrollup.replica;

import com.caravel.adrollup.model.coverage.Coverage;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides what a {@link GroupSubscription} reads. Event loop only. */
interface Subscriber {
  /** Returns false while no batch may be folded. */
  boolean allowsFolding();

  /** Returns the batches of group that mirrors should supply, given those that its mirror knows. */
  Coverage adjustDemand(String group, Coverage known);

  /** Returns the advertisers that a home replica does not need, or null for a shard replica. */
  default @Nullable List<Long> getHomeExclusions() {
    return null;
  }

  /** Called before batches that may lack the rows of advertisers are folded. */
  default void excludeAdvertisers(Collection<Long> advertisers) {}
}
