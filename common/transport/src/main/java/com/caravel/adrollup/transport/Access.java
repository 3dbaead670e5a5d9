package com.caravel.adrollup.transport;

import com.caravel.adrollup.model.topology.NodeRole;
import com.caravel.adrollup.model.topology.NodeSpec;
import com.caravel.adrollup.model.topology.SiteGroup;
import com.caravel.adrollup.model.topology.Topology;

/** The nodes that may call an endpoint. */
public enum Access {
  /** The nodes of the receiver's own site group. */
  GROUP_PEER,
  /** Central nodes. */
  CENTRAL,
  /** Central nodes and the nodes of the receiver's own site group. */
  GROUP_PEER_OR_CENTRAL,
  /** Site nodes, including the former nodes of retired groups. */
  CURRENT_OR_RETIRED_SITE,
  /** Every node of the topology. */
  ANY_NODE;

  boolean allows(Topology topology, NodeSpec caller, String receiverName) {
    return switch (this) {
      case GROUP_PEER -> areInOneGroup(topology, caller.name(), receiverName);
      case CENTRAL -> caller.role() == NodeRole.CENTRAL;
      case GROUP_PEER_OR_CENTRAL ->
          CENTRAL.allows(topology, caller, receiverName)
              || GROUP_PEER.allows(topology, caller, receiverName);
      case CURRENT_OR_RETIRED_SITE -> caller.role() == NodeRole.SITE;
      case ANY_NODE -> true;
    };
  }

  private static boolean areInOneGroup(Topology topology, String firstName, String secondName) {
    for (SiteGroup group : topology.groups()) {
      if (group.nodes().contains(firstName) && group.nodes().contains(secondName)) {
        return true;
      }
    }
    return false;
  }
}
