package com.caravel.adrollup.transport;

/**
 * The authenticated sender of a request.
 *
 * @param topologyVersion the sender's version when it sent the request; at most the receiver's
 */
public record Caller(String nodeName, int generation, long topologyVersion) {}
