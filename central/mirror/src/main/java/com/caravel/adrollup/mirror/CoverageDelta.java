package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.NodeEnvironment;
import org.jspecify.annotations.Nullable;

/**
 * A coverage, as its difference from a base that the receiver has cached. Every restart of a site
 * node adds a stream to all coverages for good; this keeps sealed streams out of periodic messages.
 *
 * @param base null if the request named baseId
 */
public record CoverageDelta(
    long baseId, @Nullable Coverage base, Coverage added, Coverage removed) {
  /** A coverage with a random id, which a receiver caches and names in its requests. */
  public record Base(long id, Coverage coverage) {
    public static final Base EMPTY = new Base(0, Coverage.EMPTY);
  }

  /** The sender's state. Not thread-safe. */
  public static final class Encoder {
    private static final long BASE_LIFETIME_MS = 60_000;

    private final NodeEnvironment environment;
    private Base base = Base.EMPTY;
    private long baseExpiryMs;

    public Encoder(NodeEnvironment environment) {
      this.environment = environment;
    }

    public CoverageDelta encodeCoverage(Coverage coverage, long receiverBaseId) {
      long nowMs = environment.clock().getMonotonicMs();
      if (nowMs >= baseExpiryMs && !coverage.equals(base.coverage())) {
        base = new Base(environment.random().nextLong(), coverage);
        baseExpiryMs = nowMs + BASE_LIFETIME_MS;
      }
      return new CoverageDelta(
          base.id(),
          base.id() == receiverBaseId ? null : base.coverage(),
          coverage.difference(base.coverage()),
          base.coverage().difference(coverage));
    }
  }

  /** Returns the base of this delta, given the one that its request named. */
  public Base resolveBase(Base requestBase) {
    return base == null ? requestBase : new Base(baseId, base);
  }

  /** Returns the encoded coverage, given the base that its request named. */
  public Coverage decodeCoverage(Base requestBase) {
    return resolveBase(requestBase).coverage().difference(removed).union(added);
  }
}
