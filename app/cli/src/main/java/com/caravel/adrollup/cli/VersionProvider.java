package com.caravel.adrollup.cli;

import com.caravel.adrollup.model.Build;
import picocli.CommandLine;

/** Supplies the output of {@code --version}. */
final class VersionProvider implements CommandLine.IVersionProvider {
  @Override
  public String[] getVersion() {
    return new String[] {"adrollup " + Build.CURRENT.version()};
  }
}
