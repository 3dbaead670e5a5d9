package com.caravel.adrollup.model;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** Decides between vectorized kernels and their scalar references. */
public final class VectorSupport {
  /** Without the optimizing compiler, the Vector API is far slower than scalar code. */
  public static final boolean IS_ENABLED =
      ModuleLayer.boot().findModule("jdk.incubator.vector").isPresent() && hasOptimizingCompiler();

  private VectorSupport() {}

  private static boolean hasOptimizingCompiler() {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .getVMOption("TieredStopAtLevel")
        .getValue()
        .equals("4");
  }
}
