package com.caravel.adrollup.ingest;

import com.caravel.adrollup.model.error.ServiceException;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The header row of a CSV text, which also determines the delimiter.
 *
 * @param separator the delimiter, and a space if one follows every delimiter
 * @param line the header's line number, from 1, or 0 if the options name the columns
 */
record CsvHeader(String separator, int line, List<InputColumn> columns) {
  /** The header must be within this many characters and lines of the start. */
  static final int MAX_PREFIX_CHARS = 32 << 10;

  static final String DELIMITERS = ",;\t|";

  /** FastCSV needs a quote character. Unicode reserves this one as a noncharacter. */
  static final char NO_QUOTE = Character.MAX_VALUE;

  private static final int MAX_PREFIX_LINES = 100;
  private static final int MIN_KNOWN_COLUMNS = 2;

  /**
   * Returns the first line of prefix that names event fields, or throws if there is none.
   *
   * @param isPartial whether the column event_id suffices
   */
  static CsvHeader findHeader(String prefix, ReadOptions options, boolean isPartial) {
    Iterator<String> lines = prefix.lines().iterator();
    if (!options.columnNames().isEmpty()) {
      return new CsvHeader(
          findDelimiter(prefix, options), 0, InputColumn.fromNames(options.columnNames(), options));
    }
    for (int line = 1; line <= MAX_PREFIX_LINES && lines.hasNext(); line++) {
      String text = lines.next();
      for (int index = 0; index < DELIMITERS.length(); index++) {
        char delimiter = DELIMITERS.charAt(index);
        List<InputColumn> columns =
            InputColumn.fromNames(splitLine(text, String.valueOf(delimiter), options), options);
        if (isHeader(columns)
            || (isPartial
                && columns.stream().anyMatch(column -> column.field() == EventField.EVENT_ID))) {
          String spacedSeparator = delimiter + " ";
          boolean isSpaced =
              columns.size() > 1
                  && Stream.of(text, findNonBlankLine(lines))
                      .allMatch(
                          row -> splitLine(row, spacedSeparator, options).size() == columns.size());
          return new CsvHeader(
              isSpaced ? spacedSeparator : String.valueOf(delimiter), line, columns);
        }
      }
    }
    throw ServiceException.invalidRequest(
        "missing_csv_header",
        "The first "
            + MAX_PREFIX_LINES
            + " lines have no header with event_id, event_time, type and advertiser."
            + " For a text without a header, state columns."
            + " The text must be UTF-8 unless a charset is stated. It starts with "
            + ErrorText.quote(prefix));
  }

  static boolean isHeader(List<InputColumn> columns) {
    return columns.stream().filter(column -> column.field() != null).count() >= MIN_KNOWN_COLUMNS
        // Values of a row can equal declared names.
        && columns.stream()
            .map(InputColumn::field)
            .anyMatch(field -> field != null && EventField.BUILT_IN.contains(field));
  }

  /** Returns the first delimiter that splits a line of prefix into the stated columns. */
  private static String findDelimiter(String prefix, ReadOptions options) {
    for (String line : prefix.lines().limit(MAX_PREFIX_LINES).toList()) {
      for (int index = 0; index < DELIMITERS.length(); index++) {
        String delimiter = DELIMITERS.substring(index, index + 1);
        if (splitLine(line, delimiter, options).size() == options.columnNames().size()) {
          return delimiter;
        }
      }
    }
    // Each row is then rejected with its cell count.
    return prefix.contains("\t") ? "\t" : ",";
  }

  /** Returns the reader settings of the header and of the records. */
  static CsvReader.CsvReaderBuilder createReaderBuilder(String separator, Quoting quoting) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .quoteCharacter(quoting == Quoting.NONE || quoting == Quoting.DUMP ? NO_QUOTE : '"')
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .allowUnclosedQuote(false)
        .maxBufferSize(IngestLimits.MAX_RECORD_LENGTH);
  }

  private static String findNonBlankLine(Iterator<String> lines) {
    String text = "";
    while (text.isBlank() && lines.hasNext()) {
      text = lines.next();
    }
    return text;
  }

  private static List<String> splitLine(String text, String separator, ReadOptions options) {
    if (text.isBlank()) {
      return List.of();
    }
    try {
      CsvRecord record = createReaderBuilder(separator, options.quoting()).ofSingleCsvRecord(text);
      return record.getFields();
    } catch (CsvParseException e) {
      // A line that is malformed under this delimiter is not the header.
      return List.of();
    }
  }
}
