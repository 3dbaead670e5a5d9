package com.caravel.adrollup.sql.type;

import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.error.SqlState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The supported types of PostgreSQL. A value is null or, by type, a Boolean, Long (integers and
 * oid), BigDecimal, Double, String, LocalDate, LocalDateTime (timestamp), Instant (timestamptz),
 * {@link Interval}, {@link ObjectReference}, or a List (arrays and records).
 */
public enum SqlType {
  BOOL("boolean", 16, 1, Category.BOOLEAN),
  // Within a category, a value converts implicitly to every later type.
  INT2("smallint", 21, 2, Category.NUMBER),
  INT4("integer", 23, 4, Category.NUMBER),
  INT8("bigint", 20, 8, Category.NUMBER),
  NUMERIC("numeric", 1700, -1, Category.NUMBER),
  FLOAT4("real", 700, 4, Category.NUMBER),
  FLOAT8("double precision", 701, 8, Category.NUMBER),
  CHAR("\"char\"", 18, 1, Category.STRING),
  NAME("name", 19, 64, Category.STRING),
  VARCHAR("character varying", 1043, -1, Category.STRING),
  TEXT("text", 25, -1, Category.STRING),
  DATE("date", 1082, 4, Category.DATETIME),
  TIMESTAMP("timestamp without time zone", 1114, 8, Category.DATETIME),
  TIMESTAMPTZ("timestamp with time zone", 1184, 8, Category.DATETIME),
  INTERVAL("interval", 1186, 16, Category.TIMESPAN),
  REGPROC("regproc", 24, 4, Category.OBJECT),
  REGCLASS("regclass", 2205, 4, Category.OBJECT),
  REGTYPE("regtype", 2206, 4, Category.OBJECT),
  REGNAMESPACE("regnamespace", 4089, 4, Category.OBJECT),
  OID("oid", 26, 4, Category.OBJECT),
  RECORD("record", 2249, -1, Category.PSEUDO),
  /** A string literal, NULL or parameter, which takes the type that its context needs. */
  UNKNOWN("unknown", 705, -2, Category.PSEUDO),
  BOOL_ARRAY(BOOL, 1000),
  INT2_ARRAY(INT2, 1005),
  INT4_ARRAY(INT4, 1007),
  INT8_ARRAY(INT8, 1016),
  NUMERIC_ARRAY(NUMERIC, 1231),
  FLOAT8_ARRAY(FLOAT8, 1022),
  CHAR_ARRAY(CHAR, 1002),
  NAME_ARRAY(NAME, 1003),
  VARCHAR_ARRAY(VARCHAR, 1015),
  TEXT_ARRAY(TEXT, 1009),
  DATE_ARRAY(DATE, 1182),
  TIMESTAMP_ARRAY(TIMESTAMP, 1115),
  TIMESTAMPTZ_ARRAY(TIMESTAMPTZ, 1185),
  REGTYPE_ARRAY(REGTYPE, 2211),
  OID_ARRAY(OID, 1028);

  /** A family of types that can be compared. */
  public enum Category {
    BOOLEAN,
    NUMBER,
    STRING,
    DATETIME,
    TIMESPAN,
    OBJECT,
    PSEUDO,
    ARRAY
  }

  private static final Map<String, SqlType> BY_NAME =
      new HashMap<>(Map.of("int", INT4, "decimal", NUMERIC, "dec", NUMERIC, "float", FLOAT8));

  static {
    for (SqlType type : values()) {
      BY_NAME.put(type.getCatalogName(), type);
      BY_NAME.put(type.displayName, type);
    }
  }

  private final String displayName;
  private final int oid;
  private final int length;
  private final Category category;
  private final @Nullable SqlType elementType;

  SqlType(String displayName, int oid, int length, Category category) {
    this.displayName = displayName;
    this.oid = oid;
    this.length = length;
    this.category = category;
    elementType = null;
  }

  SqlType(SqlType elementType, int oid) {
    displayName = elementType.displayName + "[]";
    this.oid = oid;
    length = -1;
    category = Category.ARRAY;
    this.elementType = elementType;
  }

  /**
   * Returns the type with a name such as {@code int8}, {@code bigint} or {@code text[]}, or null.
   */
  public static @Nullable SqlType findByName(String name) {
    if (name.endsWith("[]")) {
      SqlType element = BY_NAME.get(name.substring(0, name.length() - 2));
      return element == null ? null : element.findArrayType();
    }
    return BY_NAME.get(name);
  }

  public static @Nullable SqlType findByOid(long oid) {
    return Arrays.stream(values()).filter(type -> type.oid == oid).findFirst().orElse(null);
  }

  /** Returns the name in {@code pg_type}. */
  public String getCatalogName() {
    return elementType == null
        ? name().toLowerCase(Locale.ROOT)
        : "_" + elementType.getCatalogName();
  }

  public int getOid() {
    return oid;
  }

  /** Returns the size in bytes, or a negative number if it varies. */
  public int getLength() {
    return length;
  }

  public Category getCategory() {
    return category;
  }

  public boolean isArray() {
    return elementType != null;
  }

  public boolean isInteger() {
    return this == INT2 || this == INT4 || this == INT8;
  }

  public boolean isFloat() {
    return this == FLOAT4 || this == FLOAT8;
  }

  public SqlType getElementType() {
    if (elementType == null) {
      throw SqlState.DATATYPE_MISMATCH.createError("type " + this + " is not an array");
    }
    return elementType;
  }

  public @Nullable SqlType findArrayType() {
    return Arrays.stream(values())
        .filter(type -> type.elementType == this)
        .findFirst()
        .orElse(null);
  }

  public SqlType getArrayType() {
    SqlType arrayType = findArrayType();
    if (arrayType == null) {
      throw SqlException.unsupported("an array of type " + this);
    }
    return arrayType;
  }

  /** Returns whether a value converts to {@code target} without a cast. */
  public boolean convertsTo(SqlType target) {
    if (this == target || this == UNKNOWN) {
      return true;
    }
    if (category != target.category) {
      return isInteger() && target.category == Category.OBJECT;
    }
    return switch (category) {
      case ARRAY -> getElementType().convertsTo(target.getElementType());
      case STRING -> true;
      case OBJECT -> this == OID || target == OID;
      case PSEUDO -> false;
      default -> compareTo(target) < 0;
    };
  }

  /** Returns the type to which this one and {@code other} both convert, or null. */
  public @Nullable SqlType findCommonType(SqlType other) {
    if (convertsTo(other) && other.convertsTo(this)) {
      return compareTo(other) > 0 ? this : other;
    }
    return convertsTo(other) ? other : other.convertsTo(this) ? this : null;
  }

  @Override
  public String toString() {
    return displayName;
  }
}
