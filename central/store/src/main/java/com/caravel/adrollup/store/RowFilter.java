package com.caravel.adrollup.store;

import com.caravel.adrollup.model.event.DimensionGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Conditions that an export tests before it decodes a row. One worker at a time calls it. */
public interface RowFilter {
  /** Returns the groups whose tuples are tested. */
  default List<DimensionGroup> getGroups() {
    return DimensionGroup.ALL;
  }

  /** Tests a tuple in the form of {@code Tuples}. The export remembers the result. */
  boolean acceptsTuple(DimensionGroup group, byte[] tuple);

  /** Tests a row whose tuples are accepted, by its id in the form of {@code EventIds}. */
  boolean acceptsId(long advertiser, int typeCode, byte[] id);

  /**
   * Returns the only event times to read for advertiser, distinct and ascending, or null for all.
   */
  long @Nullable [] getTimesMs(long advertiser);

  /** Returns the time before which the rows of advertiser are not read. */
  long getStartTimeMs(long advertiser);
}
