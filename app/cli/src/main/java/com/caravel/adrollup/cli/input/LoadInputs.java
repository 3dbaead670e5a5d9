package com.caravel.adrollup.cli.input;

import com.caravel.adrollup.client.AdEvent;
import com.caravel.adrollup.ingest.EventField;
import com.caravel.adrollup.ingest.EventFiles;
import com.caravel.adrollup.ingest.EventRecord;
import com.caravel.adrollup.ingest.EventSink;
import com.caravel.adrollup.model.schema.Schema;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files of one load, and how much of them has been read. */
public final class LoadInputs {
  static final Path STANDARD_INPUT = Path.of("-");

  private final Map<Path, Long> sizesByFile;
  private final Function<Schema, EventFiles> readerFactory;
  private final PrintWriter errorOutput;
  private final AtomicLong readByteCount = new AtomicLong();
  private long openedByteCount;
  private @Nullable EventFiles reader;

  private LoadInputs(
      Map<Path, Long> sizesByFile,
      Function<Schema, EventFiles> readerFactory,
      PrintWriter errorOutput) {
    this.errorOutput = errorOutput;
    this.readerFactory = readerFactory;
    this.sizesByFile = sizesByFile;
  }

  /** Expands directories, and fails before anything is sent if a path does not exist. */
  static LoadInputs findInputs(
      List<Path> paths,
      @Nullable Path rejectedFile,
      Function<Schema, EventFiles> readerFactory,
      PrintWriter errorOutput)
      throws IOException {
    Map<Path, Long> sizesByFile = new LinkedHashMap<>();
    for (Path path : paths.isEmpty() ? List.of(STANDARD_INPUT) : paths) {
      if (path.equals(STANDARD_INPUT)) {
        sizesByFile.put(path, 0L);
        continue;
      }
      for (Path file : Files.isDirectory(path) ? listDirectory(path, errorOutput) : List.of(path)) {
        if (rejectedFile == null
            || !Files.exists(rejectedFile)
            || !Files.isSameFile(file, rejectedFile)) {
          sizesByFile.put(file, Files.size(file));
        }
      }
    }
    if (sizesByFile.isEmpty()) {
      throw new IllegalArgumentException(
          "No CSV, NDJSON, JSON or Parquet input was found in "
              + paths
              + (rejectedFile == null ? "" : ", apart from --rejected-file"));
    }
    TableFormats.checkOutsideTables(
        sizesByFile.keySet().stream().filter(file -> !file.equals(STANDARD_INPUT)).toList());
    return new LoadInputs(sizesByFile, readerFactory, errorOutput);
  }

  public Set<Path> getFiles() {
    return sizesByFile.keySet();
  }

  /** Sets the fields that the files may have, which otherwise are the built-in ones. */
  public void setSchema(Schema schema) {
    reader = readerFactory.apply(schema);
  }

  /** Passes each record of file, one of {@link #getFiles}, to sink. */
  public void readFile(Path file, EventSink sink) throws IOException {
    Objects.requireNonNullElseGet(reader, () -> readerFactory.apply(Schema.BUILT_IN))
        .readEvents(
            openFile(file),
            file.equals(STANDARD_INPUT) ? null : file,
            sink,
            warning -> errorOutput.println(file + ": warning: " + warning));
  }

  /** Returns a copy of event that stays valid after {@link EventSink#acceptEvent}. */
  public static AdEvent convertEvent(EventRecord event) {
    AdEvent copy =
        new AdEvent(
                event.getString(EventField.EVENT_ID),
                event.getLong(EventField.EVENT_TIME),
                event.getSchema().getTypeName((int) event.getLong(EventField.TYPE)),
                event.getLong(EventField.ADVERTISER))
            .setCampaign(event.getLong(EventField.CAMPAIGN))
            .setAdGroup(event.getLong(EventField.AD_GROUP))
            .setCreative(event.getLong(EventField.CREATIVE))
            .setPublisher(event.getString(EventField.PUBLISHER))
            .setPlacement(event.getString(EventField.PLACEMENT))
            .setCountry(event.getString(EventField.COUNTRY))
            .setRegion(event.getString(EventField.REGION))
            .setDevice(event.getString(EventField.DEVICE))
            .setOs(event.getString(EventField.OS))
            .setBrowser(event.getString(EventField.BROWSER))
            .setAdFormat(event.getString(EventField.AD_FORMAT))
            .setCostMicros(event.getLong(EventField.COST_MICROS))
            .setRevenueMicros(event.getLong(EventField.REVENUE_MICROS))
            .setRevision((int) event.getLong(EventField.REVISION))
            .setVoid(event.getLong(EventField.VOID) != 0)
            .setReason(event.getString(EventField.REASON));
    for (EventField field : event.getSchema().listDeclaredFields()) {
      // A string's numeric form is its length.
      if (event.getLong(field) == 0) {
        continue;
      }
      if (field.isString()) {
        copy.setDimension(field.getFieldName(), event.getString(field));
      } else if (field.getAmount() == null) {
        copy.setDimension(field.getFieldName(), event.getLong(field));
      } else {
        copy.setAmount(field.getFieldName(), event.getLong(field));
      }
    }
    return copy;
  }

  /** Opens the next file. All earlier ones then count as completely read. */
  private InputStream openFile(Path file) throws IOException {
    readByteCount.set(openedByteCount);
    openedByteCount += sizesByFile.getOrDefault(file, 0L);
    return new FilterInputStream(
        file.equals(STANDARD_INPUT) ? System.in : new FileInputStream(file.toFile())) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int count = super.read(target, offset, length);
        readByteCount.addAndGet(Math.max(count, 0));
        return count;
      }
    };
  }

  /** Sets the progress of the current file, if it is not read through its stream. */
  public void setFractionRead(Path file, double fraction) {
    readByteCount.set(
        openedByteCount - (long) ((1 - fraction) * sizesByFile.getOrDefault(file, 0L)));
  }

  /** Returns the share of bytes that has been read, if the total size is known. Thread-safe. */
  public OptionalInt getPercentRead() {
    long totalByteCount = sizesByFile.values().stream().mapToLong(Long::longValue).sum();
    return totalByteCount == 0 || sizesByFile.containsKey(STANDARD_INPUT)
        ? OptionalInt.empty()
        : OptionalInt.of((int) Math.min(100, 100 * readByteCount.get() / totalByteCount));
  }

  private static List<Path> listDirectory(Path directory, PrintWriter errorOutput)
      throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> tree = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
      for (Path file :
          tree.filter(path -> Files.isRegularFile(path) || !Files.exists(path))
              .filter(path -> !isMetadata(directory.relativize(path)))
              .sorted()
              .toList()) {
        if (!Files.exists(file)) {
          throw new IllegalArgumentException(
              "The target of the link %s does not exist; restore it, or remove the link"
                  .formatted(file));
        }
        if (EventFiles.hasKnownExtension(file)) {
          files.add(file);
        } else {
          errorOutput.println(
              file + ": skipped because of its extension; name the file to load it");
        }
      }
    }
    return files;
  }

  /** Spark and Hive mark checksums, markers and unfinished output with these prefixes. */
  private static boolean isMetadata(Path relativePath) {
    for (Path name : relativePath) {
      if (name.toString().startsWith(".") || name.toString().startsWith("_")) {
        return true;
      }
    }
    return false;
  }
}
