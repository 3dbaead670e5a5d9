package com.caravel.adrollup.export.changes;

import com.caravel.adrollup.export.ExportSettings;
import com.caravel.adrollup.model.Checksums;
import com.caravel.adrollup.model.coverage.Coverage;
import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import com.caravel.adrollup.model.error.UnsupportedFormatException;
import com.caravel.adrollup.model.settings.LineageState;
import com.caravel.adrollup.model.topology.Topology;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The decoded {@code cursor} of the change feed. It names no node, shard or file.
 *
 * <p>Format version 1, big-endian and then base64url: int8 version; int32 history id; int64
 * issuedAtMs; two int64 of {@link UnconfirmedGroups}; the previous {@link Summary}; within a
 * listing, int64 nextHourMs and the next summary; int32 CRC-32C of all preceding bytes. In version
 * 2, each summary ends with its {@link FetchedHours}. Version 1 is written only to continue a
 * listing that release 0.2.0 began.
 *
 * @param previous what the client has fetched
 * @param next what it will have fetched at the end of a listing of several pages; otherwise null
 * @param nextHourMs the first hour of the next page
 */
record ChangeCursor(
    long issuedAtMs,
    UnconfirmedGroups unconfirmedGroups,
    Summary previous,
    @Nullable Summary next,
    long nextHourMs) {
  private static final byte FORMAT_VERSION = 2;
  private static final byte RELEASE_0_2_FORMAT_VERSION = 1;
  private static final int MAX_BYTES = 4_096;

  /** A description of the stored data at one moment. Its sketch must not be modified. */
  record Summary(HourSketch sketch, RetainedData retained, @Nullable FetchedHours fetchedHours) {
    private static Summary readFrom(ByteBuffer source, int formatVersion) {
      return new Summary(
          HourSketch.readFrom(source),
          RetainedData.readFrom(source),
          formatVersion == FORMAT_VERSION ? FetchedHours.readFrom(source) : null);
    }

    private void writeTo(ByteBuffer target, int formatVersion) {
      sketch.writeTo(target);
      retained.writeTo(target);
      if (formatVersion == FORMAT_VERSION) {
        Objects.requireNonNullElse(fetchedHours, FetchedHours.NONE).writeTo(target);
      }
    }

    boolean mayHaveLostRows(long hourStartMs, int processChecksum) {
      return fetchedHours != null
          && fetchedHours.mayHaveLostRows(hourStartMs, sketch, processChecksum);
    }
  }

  /** Throws {@code invalid_query} for a malformed text, or {@code cursor_expired}. */
  static ChangeCursor decode(String text, Topology topology, long nowMs) {
    try {
      ChangeCursor cursor = readFrom(Base64.getUrlDecoder().decode(text), topology);
      if (cursor.issuedAtMs
          < nowMs - topology.settings().getMillis(ExportSettings.CHANGE_CURSOR_LIFETIME)) {
        throw createExpiredError(
            "was issued at %s, longer ago than change_cursor_lifetime"
                .formatted(Instant.ofEpochMilli(cursor.issuedAtMs)));
      }
      return cursor;
    } catch (IllegalArgumentException | IndexOutOfBoundsException | BufferUnderflowException _) {
      throw ServiceException.invalidRequest(
          "invalid_query",
          "The parameter 'cursor' is not the whole cursor of a response from /v1/changes");
    }
  }

  /** Invalidates all hours if a listing starts with new batches of the unconfirmed groups. */
  ChangeCursor checkCoverage(Topology topology, Coverage coverage) {
    if (next != null || !unconfirmedGroups.hasCoverageChanged(topology, coverage)) {
      return this;
    }
    HourSketch sketch = previous.sketch().copy();
    sketch.invalidateAllHours();
    return new ChangeCursor(
        issuedAtMs,
        UnconfirmedGroups.NONE,
        new Summary(sketch, previous.retained(), previous.fetchedHours()),
        null,
        0);
  }

  /**
   * Adds the days that earlier calls with this cursor may have listed to its fetched hours. The
   * client may have fetched them, and then discarded the next cursor.
   */
  ChangeCursor addListedDays(ReadData readData) {
    FetchedHours fetchedHours = previous.fetchedHours();
    if (fetchedHours == null) {
      return this;
    }
    HourSketch sketch = previous.sketch();
    List<Long> hourStartsMs =
        readData
            .streamListedDays(sketch.getCutoffMs())
            .flatMap(ChangeListing::streamHours)
            .boxed()
            .toList();
    return new ChangeCursor(
        issuedAtMs,
        unconfirmedGroups,
        new Summary(sketch, previous.retained(), fetchedHours.withHours(hourStartsMs, sketch)),
        next,
        nextHourMs);
  }

  String encode(Topology topology) {
    ByteBuffer bytes = ByteBuffer.allocate(MAX_BYTES);
    byte formatVersion =
        Objects.requireNonNullElse(next, previous).fetchedHours() == null
            ? RELEASE_0_2_FORMAT_VERSION
            : FORMAT_VERSION;
    bytes.put(formatVersion).putInt(computeHistoryId(topology)).putLong(issuedAtMs);
    previous.writeTo(
        bytes.putLong(unconfirmedGroups.groupMask()).putLong(unconfirmedGroups.checksum()),
        formatVersion);
    if (next != null) {
      next.writeTo(bytes.putLong(nextHourMs), formatVersion);
    }
    bytes.putInt(Checksums.computeChecksum(bytes.array(), 0, bytes.position()));
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encodeToString(Arrays.copyOf(bytes.array(), bytes.position()));
  }

  private static ChangeCursor readFrom(byte[] encoded, Topology topology) {
    ByteBuffer bytes = ByteBuffer.wrap(encoded);
    int length = encoded.length - Integer.BYTES;
    if (bytes.getInt(length) != Checksums.computeChecksum(encoded, 0, length)) {
      throw new IllegalArgumentException("The cursor has a wrong checksum");
    }
    int formatVersion = bytes.limit(length).get();
    if (formatVersion > FORMAT_VERSION) {
      throw new UnsupportedFormatException("The cursor", formatVersion, FORMAT_VERSION);
    }
    if (bytes.getInt() != computeHistoryId(topology)) {
      throw createExpiredError("is from before a restore, or from another cluster");
    }
    long issuedAtMs = bytes.getLong();
    var unconfirmedGroups = new UnconfirmedGroups(bytes.getLong(), bytes.getLong());
    Summary previous = Summary.readFrom(bytes, formatVersion);
    long nextHourMs = bytes.hasRemaining() ? bytes.getLong() : 0;
    return new ChangeCursor(
        issuedAtMs,
        unconfirmedGroups,
        previous,
        bytes.hasRemaining() ? Summary.readFrom(bytes, formatVersion) : null,
        nextHourMs);
  }

  /** Every restore starts a new lineage. */
  private static int computeHistoryId(Topology topology) {
    return topology.clusterId().hashCode() + LineageState.read(topology.settings()).lineage();
  }

  private static ServiceException createExpiredError(String reason) {
    return new ServiceException(
        ErrorCategory.GONE,
        "cursor_expired",
        "The cursor %s. Request a new cursor, and then fetch all figures again.".formatted(reason));
  }
}
