package com.caravel.adrollup.engine.schedule;

/** A query's precedence for CPU time and memory. As a {@link JobControl}, it admits all work. */
public enum Priority implements JobControl {
  NORMAL,
  /**
   * Very expensive, or part of a backlog. It runs on what other queries, ingest and request
   * handling leave.
   */
  LOW;

  @Override
  public Priority getPriority() {
    return this;
  }
}
