package com.caravel.adrollup.sql.error;

/** The SQLSTATE codes of PostgreSQL that this server reports. */
public enum SqlState {
  PROTOCOL_VIOLATION("08P01"),
  FEATURE_NOT_SUPPORTED("0A000"),
  CARDINALITY_VIOLATION("21000"),
  /** Amounts of different currencies would be added. */
  DATA_EXCEPTION("22000"),
  NUMERIC_VALUE_OUT_OF_RANGE("22003"),
  INVALID_DATETIME_FORMAT("22007"),
  DATETIME_FIELD_OVERFLOW("22008"),
  DIVISION_BY_ZERO("22012"),
  INVALID_REGULAR_EXPRESSION("2201B"),
  CHARACTER_NOT_IN_REPERTOIRE("22021"),
  INVALID_PARAMETER_VALUE("22023"),
  INVALID_TEXT_REPRESENTATION("22P02"),
  INVALID_BINARY_REPRESENTATION("22P03"),
  READ_ONLY_SQL_TRANSACTION("25006"),
  NO_ACTIVE_SQL_TRANSACTION("25P01"),
  IN_FAILED_SQL_TRANSACTION("25P02"),
  INVALID_SQL_STATEMENT_NAME("26000"),
  INVALID_AUTHORIZATION_SPECIFICATION("28000"),
  INVALID_PASSWORD("28P01"),
  INVALID_CURSOR_NAME("34000"),
  INSUFFICIENT_PRIVILEGE("42501"),
  SYNTAX_ERROR("42601"),
  AMBIGUOUS_COLUMN("42702"),
  UNDEFINED_COLUMN("42703"),
  UNDEFINED_OBJECT("42704"),
  GROUPING_ERROR("42803"),
  DATATYPE_MISMATCH("42804"),
  UNDEFINED_FUNCTION("42883"),
  UNDEFINED_TABLE("42P01"),
  UNDEFINED_PARAMETER("42P02"),
  DUPLICATE_CURSOR("42P03"),
  DUPLICATE_PREPARED_STATEMENT("42P05"),
  INVALID_COLUMN_REFERENCE("42P10"),
  WINDOWING_ERROR("42P20"),
  /** Overload; the same statement can succeed later. */
  INSUFFICIENT_RESOURCES("53000"),
  TOO_MANY_CONNECTIONS("53300"),
  PROGRAM_LIMIT_EXCEEDED("54000"),
  STATEMENT_TOO_COMPLEX("54001"),
  /** The answer would be partial, or its data has expired. */
  OBJECT_NOT_IN_PREREQUISITE_STATE("55000"),
  QUERY_CANCELED("57014"),
  /** A shard is unavailable; the same statement can succeed later. */
  SYSTEM_ERROR("58000"),
  INTERNAL_ERROR("XX000");

  private final String code;

  SqlState(String code) {
    this.code = code;
  }

  public String getCode() {
    return code;
  }

  public SqlException createError(String message) {
    return new SqlException(this, message, "");
  }

  public SqlException createError(String message, String hint) {
    return new SqlException(this, message, hint);
  }
}
