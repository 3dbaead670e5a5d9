package com.caravel.adrollup.mirror;

import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.transport.NodeEnvironment;
import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * A coverage, as its difference from a base that the receiver has cached. Every restart of a site
 * node adds a stream to all coverages for good; this keeps ended streams out of periodic messages.
 *
 * @param baseChange turns the base that the request named into that of baseId
 * @param isBaseUnknown whether baseChange applies to the empty base instead
 */
public record CoverageDelta(long baseId, boolean isBaseUnknown, Change baseChange, Change change) {
  /** A coverage with a random id, which a receiver caches and names in its requests. */
  public record Base(long id, Coverage coverage) {
    public static final Base EMPTY = new Base(0, Coverage.EMPTY);
  }

  /** The difference between two coverages. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record Change(Coverage added, Coverage removed) {
    static Change between(Coverage previous, Coverage next) {
      return new Change(next.difference(previous), previous.difference(next));
    }

    Coverage applyTo(Coverage previous) {
      return previous.difference(removed).union(added);
    }
  }

  /** The sender's state. Not thread-safe. */
  public static final class Encoder {
    private static final long BASE_LIFETIME_MS = 60_000;

    private final NodeEnvironment environment;
    private Base previousBase = Base.EMPTY;
    private Base base = Base.EMPTY;
    private long baseExpiryMs;

    public Encoder(NodeEnvironment environment) {
      this.environment = environment;
    }

    public CoverageDelta encodeCoverage(Coverage coverage, long receiverBaseId) {
      long nowMs = environment.clock().getMonotonicMs();
      if (nowMs >= baseExpiryMs && !coverage.equals(base.coverage())) {
        previousBase = base;
        base = new Base(environment.random().nextLong(), coverage);
        baseExpiryMs = nowMs + BASE_LIFETIME_MS;
      }
      Base cached = receiverBaseId == base.id() ? base : previousBase;
      boolean isBaseUnknown = receiverBaseId != cached.id();
      return new CoverageDelta(
          base.id(),
          isBaseUnknown,
          Change.between(isBaseUnknown ? Coverage.EMPTY : cached.coverage(), base.coverage()),
          Change.between(base.coverage(), coverage));
    }
  }

  /** Returns the base of this delta, given the one that its request named. */
  public Base resolveBase(Base requestBase) {
    return new Base(
        baseId, baseChange.applyTo(isBaseUnknown ? Coverage.EMPTY : requestBase.coverage()));
  }

  /** Returns the encoded coverage, given the base that its request named. */
  public Coverage decodeCoverage(Base requestBase) {
    return change.applyTo(resolveBase(requestBase).coverage());
  }
}
