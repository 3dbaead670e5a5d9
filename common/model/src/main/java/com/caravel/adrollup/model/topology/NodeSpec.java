package com.caravel.adrollup.model.topology;

/**
 * One machine of the cluster.
 *
 * @param generation increases when an empty machine replaces the previous one of this name
 * @param rpcAddress the {@code host:port} at which other nodes reach it
 * @param url the base URL at which clients reach it
 */
public record NodeSpec(String name, NodeRole role, int generation, String rpcAddress, String url) {
  public NodeSpec {
    Names.checkName("node", name);
  }

  public NodeSpec withGeneration(int newGeneration) {
    return new NodeSpec(name, role, newGeneration, rpcAddress, url);
  }
}
