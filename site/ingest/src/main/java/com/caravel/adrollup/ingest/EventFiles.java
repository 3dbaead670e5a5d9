package com.caravel.adrollup.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.caravel.adrollup.model.error.ServiceException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads files and streams of events. Magic numbers identify gzip, Zstandard and Parquet. */
public final class EventFiles {
  private static final Pattern FILE_NAME =
      Pattern.compile("(?is).*\\.(csv|tsv|ndjson|jsonl|json|parquet)(\\.(gz|gzip|zst|zstd))?");

  // Each character of these patterns stands for one byte.
  private static final Pattern GZIP_MAGIC = Pattern.compile("\\x1f\\x8b");
  private static final Pattern ZSTD_MAGIC =
      Pattern.compile("\\x28\\xb5\\x2f\\xfd|[\\x50-\\x5f]\\x2a\\x4d\\x18");
  private static final Pattern JSON_START =
      Pattern.compile("(?:\\xef\\xbb\\xbf|\\xff\\xfe|\\xfe\\xff)?\\s*(\\{|\\[\\s*[{\\]])");
  private static final String PARQUET_MAGIC = "PAR1";
  private static final Map<String, Pattern> UNSUPPORTED_MAGICS =
      Map.of(
          "a ZIP archive or an Excel workbook", Pattern.compile("PK\\x03\\x04"),
          "an Excel workbook", Pattern.compile("\\xd0\\xcf\\x11\\xe0"),
          "a tar archive", Pattern.compile("(?s).{256}\\x00ustar"),
          "compressed with bzip2", Pattern.compile("BZh\\d1AY"),
          "compressed with xz", Pattern.compile("\\xfd7zXZ"),
          "compressed with LZ4", Pattern.compile("\\x04\\x22\\x4d\\x18"),
          "in Arrow format", Pattern.compile("ARROW1\\x00"),
          "in Avro format", Pattern.compile("Obj\\x01"),
          "a SQLite database", Pattern.compile("SQLite format 3\\x00"),
          "a SQL dump", Pattern.compile("PGDMP|[-\\s]+(?:MySQL|MariaDB|PostgreSQL database) dump"));

  private static final int PREFIX_BYTES = 512;
  private static final int BUFFER_BYTES = 64 << 10;

  private interface PathReader {
    void readFile(Path file) throws IOException;
  }

  private final @Nullable InputFormat textFormat;
  private final Charset charset;
  private final ReadOptions options;
  private final boolean areFilesComplete;

  /** Creates a reader. If textFormat is null, a text's extension or first character decides it. */
  public EventFiles(@Nullable InputFormat textFormat, Charset charset, ReadOptions options) {
    this(textFormat, charset, options, /* areFilesComplete= */ false);
  }

  /** With areFilesComplete, a last CSV row needs no line break to show that it is whole. */
  public EventFiles(
      @Nullable InputFormat textFormat,
      Charset charset,
      ReadOptions options,
      boolean areFilesComplete) {
    this.textFormat = textFormat;
    this.charset = charset;
    this.options = options;
    this.areFilesComplete = areFilesComplete;
  }

  ReadOptions getOptions() {
    return options;
  }

  EventFiles withOptions(ReadOptions newOptions) {
    return new EventFiles(textFormat, charset, newOptions, areFilesComplete);
  }

  /** Returns whether file has the extension of a supported format. */
  public static boolean hasKnownExtension(Path file) {
    return FILE_NAME.matcher(file.toString()).matches();
  }

  /**
   * Passes each record of content to sink, and closes content. Checks that depend on the token or
   * the current time are left to the site that receives the events.
   *
   * @param file the origin of content, whose directories can name partition columns, or null
   * @param warningHandler receives remarks about the input that reject no record
   */
  public void readEvents(
      InputStream content, @Nullable Path file, EventSink sink, Consumer<String> warningHandler)
      throws IOException {
    try (BufferedInputStream rawInput = new BufferedInputStream(content, BUFFER_BYTES)) {
      if (file != null && Files.isRegularFile(file)) {
        readContent(rawInput, file, file, sink, warningHandler);
      } else if (detectEncoding(peekPrefix(rawInput)) == ContentEncoding.IDENTITY) {
        readContent(rawInput, file, null, sink, warningHandler);
      } else {
        readFromCopy(
            rawInput,
            copy -> {
              try (BufferedInputStream input =
                  new BufferedInputStream(Files.newInputStream(copy), BUFFER_BYTES)) {
                readContent(input, file, copy, sink, warningHandler);
              }
            });
      }
    }
  }

  /** Reads rawInput, whose bytes regularFile has. That is null only for an uncompressed stream. */
  private void readContent(
      BufferedInputStream rawInput,
      @Nullable Path file,
      @Nullable Path regularFile,
      EventSink sink,
      Consumer<String> warningHandler)
      throws IOException {
    ReadOptions fileOptions = file == null ? options : PartitionColumns.addToOptions(file, options);
    ContentEncoding encoding = detectEncoding(peekPrefix(rawInput));
    Path uncompressedFile = encoding == ContentEncoding.IDENTITY ? regularFile : null;
    try (BufferedInputStream input = new BufferedInputStream(encoding.decompressFile(rawInput))) {
      String prefix = peekPrefix(input);
      checkSupported(prefix);
      if (encoding != ContentEncoding.IDENTITY && regularFile != null) {
        verifyCompressedFile(regularFile, encoding);
      }
      if (!prefix.startsWith(PARQUET_MAGIC)) {
        InputFormat format = textFormat != null ? textFormat : detectTextFormat(file, prefix);
        // JSON detects truncation itself. A compressor writes its trailer after a cut text too.
        boolean mayBeTruncated = format == InputFormat.CSV && !areFilesComplete;
        EventReader.readEvents(
            mayBeTruncated
                ? new UnterminatedLineCheck(input, uncompressedFile, warningHandler)
                : input,
            mayBeTruncated,
            format,
            charset,
            fileOptions,
            EventRules.UNRESTRICTED,
            sink,
            warningHandler);
      } else if (uncompressedFile != null) {
        ParquetEventReader.readFile(uncompressedFile, fileOptions, sink);
      } else {
        // Parquet needs random access, because its metadata is at the end.
        readFromCopy(input, copy -> ParquetEventReader.readFile(copy, fileOptions, sink));
      }
    }
  }

  /** The checksum follows the rows, and an event that a corrupt row has created stays saved. */
  private static void verifyCompressedFile(Path file, ContentEncoding encoding) throws IOException {
    try (InputStream rawInput = Files.newInputStream(file);
        InputStream input = encoding.decompressFile(rawInput)) {
      input.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      throw new IOException(
          "No row was read, because the compressed data is corrupt or truncated: " + e.getMessage(),
          e);
    }
  }

  private static void readFromCopy(InputStream input, PathReader reader) throws IOException {
    Path temporaryFile = Files.createTempFile("adrollup-load-", null);
    try {
      try (OutputStream output = Files.newOutputStream(temporaryFile)) {
        input.transferTo(output);
      }
      reader.readFile(temporaryFile);
    } finally {
      Files.delete(temporaryFile);
    }
  }

  private static void checkSupported(String prefix) {
    UNSUPPORTED_MAGICS.forEach(
        (description, magic) -> {
          if (magic.matcher(prefix).lookingAt()) {
            throw ServiceException.invalidRequest(
                "unsupported_file",
                "The file is %s; unpack it, or export it as CSV, NDJSON, JSON or Parquet"
                    .formatted(description));
          }
        });
  }

  private static String peekPrefix(BufferedInputStream input) throws IOException {
    input.mark(PREFIX_BYTES);
    String prefix = new String(input.readNBytes(PREFIX_BYTES), ISO_8859_1);
    input.reset();
    return prefix;
  }

  private static ContentEncoding detectEncoding(String prefix) {
    if (GZIP_MAGIC.matcher(prefix).lookingAt()) {
      return ContentEncoding.GZIP;
    }
    return ZSTD_MAGIC.matcher(prefix).lookingAt() ? ContentEncoding.ZSTD : ContentEncoding.IDENTITY;
  }

  private static InputFormat detectTextFormat(@Nullable Path file, String prefix) {
    Matcher name = FILE_NAME.matcher(file == null ? "" : file.toString());
    Matcher jsonStart = JSON_START.matcher(prefix.replace("\0", ""));
    return switch (name.matches() ? name.group(1).toLowerCase(Locale.ROOT) : "") {
      case "csv", "tsv" -> InputFormat.CSV;
      case "ndjson", "jsonl" -> InputFormat.NDJSON;
      case "json" -> InputFormat.JSON;
      case "parquet" ->
          throw ServiceException.invalidRequest(
              "malformed_parquet",
              "The file does not start with Parquet's magic number " + PARQUET_MAGIC);
      default -> {
        if (!jsonStart.lookingAt()) {
          yield InputFormat.CSV;
        }
        yield jsonStart.group(1).equals("{") ? InputFormat.NDJSON : InputFormat.JSON;
      }
    };
  }
}
