package com.caravel.adrollup.model.error;

/**
 * Intact data has a format version that only a later release reads. This is not corruption: the
 * data must be kept, and must not be repaired, skipped or declared lost.
 */
public final class UnsupportedFormatException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates the error for source, which names the file or message. */
  public UnsupportedFormatException(String source, int formatVersion, int maxFormatVersion) {
    super(
        "%s has formatVersion=%d, but this release reads versions up to %d. Upgrade this node."
            .formatted(source, formatVersion, maxFormatVersion));
  }

  /** Throws if formatVersion, which was read from source, is above maxFormatVersion. */
  public static void checkVersion(String source, int formatVersion, int maxFormatVersion) {
    if (formatVersion > maxFormatVersion) {
      throw new UnsupportedFormatException(source, formatVersion, maxFormatVersion);
    }
  }
}
