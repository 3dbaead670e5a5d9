package com.caravel.adrollup.transport;

import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.Topology;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** Counts the bytes that a central node sends to the nodes of other zones. Thread-safe. */
public final class CrossZoneTraffic {
  /**
   * Labels one counter.
   *
   * @param zone the receiver's zone
   * @param service the part of the endpoint's name before its first period
   */
  public record Key(String zone, String service) {}

  private final Map<Key, Long> sentBytesByKey = new ConcurrentHashMap<>();

  /** Returns a copy of the counters, in order. */
  public Map<Key, Long> getSentBytes() {
    Map<Key, Long> copy =
        new TreeMap<>(Comparator.comparing(Key::zone).thenComparing(Key::service));
    copy.putAll(sentBytesByKey);
    return copy;
  }

  void recordMessage(
      Topology topology, String senderName, String receiverName, String endpoint, long byteCount) {
    String senderZone = getZone(topology, senderName);
    String receiverZone = senderZone.isEmpty() ? "" : getZone(topology, receiverName);
    if (!receiverZone.isEmpty() && !receiverZone.equals(senderZone)) {
      int periodIndex = endpoint.indexOf('.');
      String service = periodIndex < 0 ? endpoint : endpoint.substring(0, periodIndex);
      sentBytesByKey.merge(new Key(receiverZone, service), byteCount, Long::sum);
    }
  }

  private static String getZone(Topology topology, String nodeName) {
    NodeSpec node = topology.findNode(nodeName);
    return node == null ? "" : node.zone();
  }
}
