package com.caravel.adrollup.engine.schedule;

/** A query's precedence for CPU time and memory. */
public enum Priority {
  NORMAL,
  /** Part of a backlog. It runs on what other queries, ingest and request handling leave. */
  LOW
}
