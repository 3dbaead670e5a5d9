package com.caravel.adrollup.simulation;

import java.io.IOException;

/** A failure that a test requested from a {@link SimulatedDisk}. A node may halt after one. */
public final class InjectedDiskException extends IOException {
  private static final long serialVersionUID = 1L;

  InjectedDiskException(String message) {
    super(message);
  }
}
