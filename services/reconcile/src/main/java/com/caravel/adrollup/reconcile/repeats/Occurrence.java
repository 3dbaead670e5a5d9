package com.caravel.adrollup.reconcile.repeats;

import com.caravel.adrollup.model.batch.EventBatch;
import com.caravel.adrollup.model.event.IdentityHash;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import java.util.Arrays;

/**
 * One event that is not void, as the search for repeats passes it between nodes.
 *
 * @param idHash the hash of its advertiser, type and id
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"advertiser", "idHash", "timeMs"})
record Occurrence(long advertiser, long idHash, long timeMs) {
  static Occurrence of(EventBatch batch, int row) {
    long advertiser = batch.getAdvertisers()[row];
    int[] offsets = batch.getIdOffsets();
    byte[] id = Arrays.copyOfRange(batch.getIdBytes(), offsets[row], offsets[row + 1]);
    return new Occurrence(
        advertiser,
        hashId(advertiser, batch.getTypeCodes()[row], id),
        batch.getEventTimesMs()[row]);
  }

  static long hashId(long advertiser, int typeCode, byte[] id) {
    return IdentityHash.compute(advertiser, typeCode, 0, id, 0, id.length);
  }
}
