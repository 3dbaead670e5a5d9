package com.caravel.adrollup.replica;

import com.caravel.adrollup.store.DaySealer.DayState;
import com.caravel.adrollup.store.RowDigest;
import com.caravel.adrollup.store.SealedDay;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Empty;
import com.caravel.adrollup.transport.Endpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The operations with which a replica adopts a peer's sealed days. */
final class SealProtocol {
  static final Endpoint<ListRequest, ListResponse> LIST_DAYS =
      new Endpoint<>(
          "replica.list_closed_days", ListRequest.class, ListResponse.class, Access.CENTRAL);

  static final Endpoint<DayRequest, SealedDay> DESCRIBE_DAY =
      new Endpoint<>(
          "replica.describe_sealed_day", DayRequest.class, SealedDay.class, Access.CENTRAL);

  static final Endpoint<ReadRequest, Empty> READ_FILE =
      new Endpoint<>("replica.read_sealed_file", ReadRequest.class, Empty.class, Access.CENTRAL);

  private SealProtocol() {}

  /** Has the result of {@link #computeFingerprint} for the caller's days. */
  record ListRequest(long fingerprint) {}

  /**
   * A replica's closed days.
   *
   * @param days null if they are the same as the caller's
   * @param buildingRows the rows of which the replica is building a sealed day
   */
  record ListResponse(@Nullable List<DayState> days, @Nullable RowDigest buildingRows) {}

  record DayRequest(long dayStartMs) {}

  record ReadRequest(long dayStartMs, String contentHash, long offset) {}

  /** Returns a number that depends on the rows and builds of days. */
  static long computeFingerprint(List<DayState> days) {
    return days.stream()
        .mapToLong(day -> day.rows().digest() + (day.build() == null ? 0 : day.build().id()))
        .sum();
  }
}
