package com.caravel.adrollup.log;

import com.caravel.adrollup.log.LogProtocol.InventoryRequest;
import com.caravel.adrollup.log.LogProtocol.InventoryResponse;
import com.caravel.adrollup.model.coverage.Coverage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Leaves the retired streams and the disk identity out of an inventory whose receiver already has
 * them.
 */
final class InventoryEncoder {
  private Coverage retired = Coverage.EMPTY;
  private @Nullable DiskIdentity disk;
  private long retiredVersion;

  InventoryResponse encodeInventory(Inventory inventory, InventoryRequest request) {
    Coverage active = inventory.released().selectStreams(inventory.stored().getStreams());
    Coverage currentRetired = inventory.released().difference(active);
    if (!currentRetired.equals(retired) || !Objects.equals(inventory.disk(), disk)) {
      disk = inventory.disk();
      retired = currentRetired;
      retiredVersion++;
    }
    String tag = Long.toHexString(inventory.writerStream().incarnation()) + '-' + retiredVersion;
    boolean cached = tag.equals(request.retiredTag());
    return new InventoryResponse(
        inventory.withReleasedAndDisk(active, cached ? null : disk), tag, cached ? null : retired);
  }
}
