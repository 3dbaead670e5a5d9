package com.caravel.adrollup.transport;

/** A class of traffic with its own connection, so that it never queues behind another class. */
public enum Lane {
  CONTROL,
  FRESH,
  BACKLOG,
  QUERY
}
