package com.caravel.adrollup.sql.error;

import com.caravel.adrollup.model.error.ErrorCategory;
import com.caravel.adrollup.model.error.ServiceException;
import java.time.DateTimeException;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** A failure with an SQLSTATE. Over HTTP it is a problem document with the same fields. */
public final class SqlException extends ServiceException {
  private static final long serialVersionUID = 1L;
  private static final int MAX_MESSAGE_CHARS = 2_000;

  private final SqlState state;
  private final String hint;

  SqlException(SqlState state, String message, String hint) {
    this(
        state,
        hint,
        new ServiceException(
            selectCategory(state), state.name().toLowerCase(Locale.ROOT), message));
  }

  /** Gives {@code error} an SQLSTATE, and keeps its category, code and retry delay. */
  public SqlException(SqlState state, String hint, ServiceException error) {
    super(
        error.getCategory(),
        error.getCode(),
        truncateMessage(error.getDetail()),
        error.getRetryAfterMs());
    this.state = state;
    this.hint = hint;
  }

  /** Creates the error for a valid PostgreSQL {@code feature} that this server lacks. */
  public static SqlException unsupported(String feature) {
    return unsupported(feature, "docs/sql.md lists the supported syntax, types and functions.");
  }

  public static SqlException unsupported(String feature, String hint) {
    return SqlState.FEATURE_NOT_SUPPORTED.createError(feature + " is not supported", hint);
  }

  /** Returns the SQL form of a failure of the query service. */
  public static SqlException of(ServiceException error) {
    if (error instanceof SqlException sqlError) {
      return sqlError;
    }
    String retryHint =
        "Retry in %d s.".formatted(Math.max(1, Math.ceilDiv(error.getRetryAfterMs(), 1000)));
    String rangeHint = "Restrict event_time or advertiser, or use an asynchronous report.";
    return switch (error.getCode()) {
      case "mixed_currencies" ->
          new SqlException(
              SqlState.DATA_EXCEPTION,
              "Group every sum of amounts by currency or advertiser, or add WHERE currency = '...'.",
              error);
      case "data_expired" ->
          new SqlException(
              SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
              "Give event_time a later lower bound.",
              error);
      case "result_too_large" ->
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "Restrict event_time or advertiser, or group by fewer columns. LIMIT reduces the report only if ORDER BY starts with a key or with sums, not with a ratio.",
              new ServiceException(
                  error.getCategory(),
                  error.getCode(),
                  "the statement needs a report of more than max_result_rows groups"));
      case "query_timeout" -> new SqlException(SqlState.QUERY_CANCELED, rangeHint, error);
      case "query_cancelled" -> new SqlException(SqlState.QUERY_CANCELED, "", error);
      case "query_too_complex" -> new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "", error);
      default ->
          switch (error.getCategory()) {
            case OVERLOADED -> new SqlException(SqlState.INSUFFICIENT_RESOURCES, retryHint, error);
            case UNAVAILABLE -> new SqlException(SqlState.SYSTEM_ERROR, retryHint, error);
            case UNAUTHENTICATED ->
                new SqlException(SqlState.INVALID_PASSWORD, "The password is a token.", error);
            case FORBIDDEN -> new SqlException(SqlState.INSUFFICIENT_PRIVILEGE, "", error);
            case TOO_LARGE -> new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, rangeHint, error);
            case INTERNAL -> new SqlException(SqlState.INTERNAL_ERROR, "", error);
            default -> new SqlException(SqlState.INVALID_PARAMETER_VALUE, "", error);
          };
    };
  }

  /** Runs {@code action}, and gives every failure that a statement can cause its SQLSTATE. */
  public static <T> T translateFailures(Supplier<T> action) {
    try {
      return action.get();
    } catch (ServiceException e) {
      throw of(e);
    } catch (ArithmeticException e) {
      throw SqlState.NUMERIC_VALUE_OUT_OF_RANGE.createError(
          "value out of range: " + e.getMessage());
    } catch (DateTimeException e) {
      throw SqlState.DATETIME_FIELD_OVERFLOW.createError(
          "date/time value out of range: " + e.getMessage());
    } catch (StackOverflowError _) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError("stack depth limit exceeded");
    }
  }

  public SqlState getState() {
    return state;
  }

  /** Returns advice for the user, or the empty string. */
  public String getHint() {
    return hint;
  }

  @Override
  public Map<String, Object> getFields() {
    return hint.isEmpty()
        ? Map.of("sqlstate", state.getCode())
        : Map.of("sqlstate", state.getCode(), "hint", hint);
  }

  private static String truncateMessage(String message) {
    return message.length() <= MAX_MESSAGE_CHARS
        ? message
        : message.substring(0, MAX_MESSAGE_CHARS) + "...";
  }

  private static ErrorCategory selectCategory(SqlState state) {
    return switch (state) {
      case INTERNAL_ERROR -> ErrorCategory.INTERNAL;
      case PROGRAM_LIMIT_EXCEEDED -> ErrorCategory.TOO_LARGE;
      case QUERY_CANCELED -> ErrorCategory.CONFLICT;
      default -> ErrorCategory.INVALID_REQUEST;
    };
  }
}
