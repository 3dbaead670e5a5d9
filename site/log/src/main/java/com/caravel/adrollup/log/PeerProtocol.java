package com.caravel.adrollup.log;

import com.caravel.adrollup.log.LogProtocol.InventoryRequest;
import com.caravel.adrollup.log.LogProtocol.InventoryResponse;
import com.caravel.adrollup.model.coverage.StreamId;
import com.caravel.adrollup.transport.Access;
import com.caravel.adrollup.transport.Endpoint;
import com.caravel.adrollup.transport.RepeatedBody;

/** The operations that only the nodes of one site group call on each other. */
final class PeerProtocol {
  /** Stores the {@link LogRecord}s in the payload and responds after their fsync. */
  static final Endpoint<ReplicateRequest, ReplicateResponse> REPLICATE =
      new Endpoint<>(
          "log.replicate", ReplicateRequest.class, ReplicateResponse.class, Access.GROUP_PEER);

  /** Invalidates the caller's earlier confirmations, then returns the inventory. */
  static final Endpoint<InventoryRequest, InventoryResponse> CATCH_UP =
      new Endpoint<>(
          "log.catch_up", InventoryRequest.class, InventoryResponse.class, Access.GROUP_PEER);

  private PeerProtocol() {}

  record ReplicateRequest(StreamId stream, long epoch) implements RepeatedBody {}

  record ReplicateResponse(long epoch) implements RepeatedBody {}
}
