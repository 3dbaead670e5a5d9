package com.caravel.adrollup.metadata;

import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.transport.CorruptFileException;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UTFDataFormatException;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The index of an immutable file of revisions. Its name is the digest in its {@link SegmentId}.
 *
 * <p>Format version 1, big-endian. The header has int32 magic {@code ADMS}, int32 format version,
 * int32 revision count and, for each revision, uint16 length and ASCII text of its {@link
 * DocumentId} and int32 length of its content. The contents follow in that order.
 */
record Segment(SegmentId id, Map<String, List<Location>> locationsByKind) {
  private static final int MAGIC = 0x41444d53;
  private static final int FORMAT_VERSION = 1;
  private static final int BUFFER_BYTES = 64 << 10;

  /** The position of a revision's content. */
  record Location(DocumentId id, SegmentId segment, long offset, int length) {}

  /** The bytes of a new segment, in order. */
  record Encoded(SegmentId id, List<byte[]> parts) {
    InputStream openStream() {
      return new SequenceInputStream(
          Collections.enumeration(parts.stream().map(ByteArrayInputStream::new).toList()));
    }
  }

  static Encoded encodeRevisions(List<Revision> revisions) throws IOException {
    ByteArrayOutputStream header = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(header);
    output.writeInt(MAGIC);
    output.writeInt(FORMAT_VERSION);
    output.writeInt(revisions.size());
    for (Revision revision : revisions) {
      output.writeUTF(revision.getId().toString());
      output.writeInt(revision.getContent().length);
    }
    List<byte[]> parts = new ArrayList<>(List.of(header.toByteArray()));
    revisions.forEach(revision -> parts.add(revision.getContent()));
    long sizeBytes = parts.stream().mapToLong(part -> part.length).sum();
    return new Encoded(new SegmentId(DocumentId.computeDigest(parts.getFirst()), sizeBytes), parts);
  }

  /**
   * Reads the segment whose header has expectedDigest.
   *
   * @param verifyContents whether to read the contents too, and to check their digests
   * @throws CorruptFileException if source is not that segment
   */
  static Segment readSegment(String expectedDigest, InputStream source, boolean verifyContents)
      throws IOException {
    InputStream input = new BufferedInputStream(source, BUFFER_BYTES);
    try {
      List<Location> locations = readHeader(expectedDigest, input);
      Map<String, List<Location>> locationsByKind = new TreeMap<>();
      for (Location location : locations) {
        locationsByKind.computeIfAbsent(location.id().kind(), _ -> new ArrayList<>()).add(location);
        if (verifyContents) {
          verifyContent(location, input);
        }
      }
      return new Segment(locations.getFirst().segment(), locationsByKind);
    } catch (EOFException | UTFDataFormatException | IllegalArgumentException e) {
      throw new CorruptFileException(expectedDigest, "its header is invalid: " + e);
    }
  }

  /** Consumes the content at location from input, and throws unless it has its digest. */
  static void verifyContent(Location location, InputStream input) throws IOException {
    MessageDigest digest = Checksums.createSha256();
    for (int remaining = location.length(); remaining > 0; remaining -= BUFFER_BYTES) {
      digest.update(input.readNBytes(Math.min(remaining, BUFFER_BYTES)));
    }
    if (!HexFormat.of().formatHex(digest.digest()).equals(location.id().digest())) {
      throw new CorruptFileException(
          location.segment().digest(), "document=%s has another digest".formatted(location.id()));
    }
  }

  Stream<Location> streamLocations() {
    return locationsByKind.values().stream().flatMap(List::stream);
  }

  private static List<Location> readHeader(String expectedDigest, InputStream source)
      throws IOException {
    MessageDigest digest = Checksums.createSha256();
    DataInputStream input = new DataInputStream(new DigestInputStream(source, digest));
    int magic = input.readInt();
    int formatVersion = input.readInt();
    int revisionCount = input.readInt();
    List<Map.Entry<DocumentId, Integer>> lengths = new ArrayList<>();
    long offset = 3L * Integer.BYTES;
    long contentBytes = 0;
    for (int index = 0; index < revisionCount; index++) {
      String id = input.readUTF();
      lengths.add(Map.entry(DocumentId.parse(id), input.readInt()));
      offset += Short.BYTES + id.length() + Integer.BYTES;
      contentBytes += lengths.getLast().getValue();
    }
    String actualDigest = HexFormat.of().formatHex(digest.digest());
    if (magic != MAGIC || !actualDigest.equals(expectedDigest)) {
      throw new CorruptFileException(
          expectedDigest,
          "magic=%08x, and its header has digest=%s".formatted(magic, actualDigest));
    }
    UnsupportedFormatException.checkVersion(
        "Metadata segment " + expectedDigest, formatVersion, FORMAT_VERSION);
    SegmentId segmentId = new SegmentId(expectedDigest, offset + contentBytes);
    List<Location> locations = new ArrayList<>();
    for (var entry : lengths) {
      locations.add(new Location(entry.getKey(), segmentId, offset, entry.getValue()));
      offset += entry.getValue();
    }
    return locations;
  }
}
