package com.caravel.adrollup.model.topology;

import java.util.regex.Pattern;

/** Validates the names of sites, groups and nodes, which appear in file names and stream ids. */
final class Names {
  private static final Pattern VALID_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,62}");

  private Names() {}

  static void checkName(String kind, String name) {
    if (!VALID_NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "Invalid %s name '%s': expected 1 to 63 letters, digits, hyphens or underscores"
              .formatted(kind, name));
    }
  }
}
