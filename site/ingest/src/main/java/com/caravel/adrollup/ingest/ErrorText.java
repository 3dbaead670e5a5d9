package com.caravel.adrollup.ingest;

/** Formats input values for error messages. */
final class ErrorText {
  private static final int MAX_QUOTED_CHARS = 80;

  private ErrorText() {}

  /** Returns text in quotes, truncated, with control characters and lone surrogates replaced. */
  static String quote(CharSequence text) {
    StringBuilder result = new StringBuilder("'");
    text.subSequence(0, Math.min(text.length(), MAX_QUOTED_CHARS))
        .codePoints()
        .map(
            codePoint ->
                Character.isISOControl(codePoint)
                        || Character.getType(codePoint) == Character.SURROGATE
                    ? '?'
                    : codePoint)
        .forEach(result::appendCodePoint);
    return result.append(text.length() > MAX_QUOTED_CHARS ? "...'" : "'").toString();
  }
}
