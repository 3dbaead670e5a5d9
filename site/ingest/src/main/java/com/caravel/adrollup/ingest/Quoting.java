package com.caravel.adrollup.ingest;

/** How a CSV text represents quotes, delimiters and line breaks inside a value. */
public enum Quoting {
  /** Like STANDARD, but rejects a row that shows signs of another convention. */
  UNSPECIFIED,
  /** RFC 4180: a value may be in quotes, and a quote inside it is doubled. */
  STANDARD,
  /** Spark: a value may be in quotes, and a backslash precedes a quote or backslash inside it. */
  BACKSLASH,
  /** Quotes and backslashes are ordinary characters. */
  NONE,
  /** PostgreSQL, MySQL and ClickHouse text: no quotes, and escapes such as {@code \t}. */
  DUMP
}
