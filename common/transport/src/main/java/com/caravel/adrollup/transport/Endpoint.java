package com.caravel.adrollup.transport;

/** A remote operation whose request and response bodies are JSON-mapped records. */
public record Endpoint<Q, R>(
    String name, Class<Q> requestType, Class<R> responseType, Access access) {}
