package com.caravel.adrollup.export.changes;

/**
 * Carries the {@link ReadData} that is not in the metadata log yet from the replicas to the node
 * that lists changes. Thread-safe; methods do not block.
 */
public interface ReadExchange {
  /** For nodes that share one record. */
  ReadExchange NONE =
      new ReadExchange() {
        @Override
        public ReadData getUncommittedData() {
          return ReadData.NONE;
        }

        @Override
        public void addPeerData(ReadData data) {}
      };

  /** Returns what this node has recorded, unless the metadata log has it. */
  ReadData getUncommittedData();

  /** Receives the uncommitted data of a replica, before the listing that asked for it ends. */
  void addPeerData(ReadData data);
}
