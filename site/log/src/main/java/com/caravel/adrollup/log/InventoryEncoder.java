package com.caravel.adrollup.log;

import com.caravel.adrollup.log.LogProtocol.InventoryRequest;
import com.caravel.adrollup.log.LogProtocol.InventoryResponse;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.coverage.StreamId;
import java.util.Set;

/** Leaves the retired streams out of an inventory whose receiver already has them. */
final class InventoryEncoder {
  private Coverage retired = Coverage.EMPTY;
  private long retiredVersion;

  InventoryResponse encodeInventory(Inventory inventory, InventoryRequest request) {
    Set<StreamId> activeStreams = inventory.stored().getStreams();
    Coverage currentRetired =
        inventory.released().filterStreams(stream -> !activeStreams.contains(stream));
    if (!currentRetired.equals(retired)) {
      retired = currentRetired;
      retiredVersion++;
    }
    String tag = Long.toHexString(inventory.writerStream().incarnation()) + '-' + retiredVersion;
    return new InventoryResponse(
        inventory.withReleased(inventory.released().filterStreams(activeStreams::contains)),
        tag,
        tag.equals(request.retiredTag()) ? null : retired);
  }
}
