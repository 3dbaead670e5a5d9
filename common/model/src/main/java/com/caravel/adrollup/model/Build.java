package com.caravel.adrollup.model;

import com.caravel.adrollup.model.settings.FeatureLevel;
import java.util.Objects;

/**
 * Identifies the software that a process runs.
 *
 * @param supportedFeatureLevel the highest {@link FeatureLevel} whose formats it reads
 */
public record Build(String version, int supportedFeatureLevel) {
  /** This build. Maven writes the version into the jar's manifest. */
  public static final Build CURRENT =
      new Build(
          Objects.requireNonNullElse(
              Build.class.getPackage().getImplementationVersion(), "development"),
          FeatureLevel.LATEST);

  /** The only release whose nodes do not report their build. */
  public static final Build RELEASE_0_1 = new Build("0.1.0", FeatureLevel.RELEASE_0_1);
}
