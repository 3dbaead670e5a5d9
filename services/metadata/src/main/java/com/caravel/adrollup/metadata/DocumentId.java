package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.Checksums;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Identifies one revision of a document. The text form, {@code kind.name.version.digest}, is its
 * file name.
 *
 * @param digest the SHA-256 of the content, which also decides between revisions of one version
 */
public record DocumentId(String kind, String name, long version, String digest) {
  /** The kind of the documents that precede an expiry, and so must fit on a full disk. */
  public static final String EXPIRY_KIND = "feedexpiry";

  /** The kind of the documents that precede a query, and so must fit on a full disk. */
  public static final String READ_KIND = "feedreads";

  private static final String PART = "([A-Za-z0-9_-]{1,64})";
  private static final Pattern TEXT_FORM =
      Pattern.compile(PART + "\\." + PART + "\\.(\\d{1,18})\\.([0-9a-f]{64})");

  public DocumentId {
    matchText(kind + '.' + name + '.' + version + '.' + digest);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static DocumentId parse(String text) {
    Matcher match = matchText(text);
    return new DocumentId(
        match.group(1), match.group(2), Long.parseLong(match.group(3)), match.group(4));
  }

  /** Returns the SHA-256 of content as hexadecimal digits. */
  public static String computeDigest(byte[] content) {
    MessageDigest digest = Checksums.createSha256();
    Checksums.updateDigest(digest, content);
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Returns the newest of the revisions of each document, in the order of their keys. */
  public static List<DocumentId> selectNewest(Collection<DocumentId> revisions) {
    Map<String, DocumentId> idsByKey = new TreeMap<>();
    for (DocumentId id : revisions) {
      idsByKey.merge(id.getKey(), id, (known, next) -> next.supersedes(known) ? next : known);
    }
    return List.copyOf(idsByKey.values());
  }

  static boolean isValid(String text) {
    return TEXT_FORM.matcher(text).matches();
  }

  /** Returns the prefix that the text forms of all revisions of one document share. */
  static String createKey(String kind, String name) {
    return kind + '.' + name + '.';
  }

  /** Returns the key that all revisions of this document share. */
  public String getKey() {
    return createKey(kind, name);
  }

  boolean supersedes(@Nullable DocumentId other) {
    return other == null
        || version > other.version
        || (version == other.version && digest.compareTo(other.digest) > 0);
  }

  @JsonValue
  @Override
  public String toString() {
    return getKey() + version + '.' + digest;
  }

  private static Matcher matchText(String text) {
    Matcher match = TEXT_FORM.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "Document id '%s' is not kind.name.version.digest".formatted(text));
    }
    return match;
  }
}
