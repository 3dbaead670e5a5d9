package com.caravel.adrollup.sql.function;

import com.caravel.adrollup.model.time.Zone;
import com.caravel.adrollup.sql.error.SqlException;
import com.caravel.adrollup.sql.type.Casts;
import com.caravel.adrollup.sql.type.DateTimes;
import com.caravel.adrollup.sql.type.Interval;
import com.caravel.adrollup.sql.type.Numerics;
import com.caravel.adrollup.sql.type.SqlType;
import com.caravel.adrollup.sql.type.TimeZones;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Functions and operators on dates, timestamps and intervals. */
final class TimeFunctions {
  private TimeFunctions() {}

  static void register(Functions functions) {
    registerArithmetic(functions);
    functions.add(
        "now():timestamptz current_timestamp():timestamptz transaction_timestamp():timestamptz",
        call -> call.getContext().getTransactionTime());
    functions.add(
        "statement_timestamp():timestamptz", call -> call.getContext().getStatementTime());
    functions.add(
        "localtimestamp():timestamp",
        call -> TimeZones.toLocalTime(call.getContext().getTransactionTime(), call.getZone()));
    functions.add(
        "current_date():date",
        call ->
            TimeZones.toLocalTime(call.getContext().getTransactionTime(), call.getZone())
                .toLocalDate());
    functions.add(
        "timezone(text,timestamptz):timestamp",
        call ->
            TimeZones.toLocalTime(
                call.getInstant(1), TimeZones.parseZoneOrAbbreviation(call.getText(0))));
    functions.add(
        "timezone(text,timestamp):timestamptz",
        call ->
            TimeZones.toInstant(
                call.getTimestamp(1), TimeZones.parseZoneOrAbbreviation(call.getText(0))));
    functions.add(
        "date_trunc(text,timestamp):timestamp",
        call -> TimeFields.truncateTime(call.getText(0), call.getTimestamp(1)));
    functions.add(
        "date_trunc(text,timestamptz|text,timestamptz,text):timestamptz",
        call ->
            TimeFields.truncateInstant(
                call.getText(0),
                call.getInstant(1),
                call.getCount() == 3
                    ? TimeZones.parseZoneOrAbbreviation(call.getText(2))
                    : call.getZone()));
    functions.add(
        "date_bin(interval,timestamptz,timestamptz):timestamptz",
        call -> findBin(call.getInterval(0), call.getInstant(1), call.getInstant(2)));
    functions.add(
        "date_bin(interval,timestamp,timestamp):timestamp",
        call ->
            LocalDateTime.ofInstant(
                findBin(
                    call.getInterval(0),
                    call.getTimestamp(1).toInstant(ZoneOffset.UTC),
                    call.getTimestamp(2).toInstant(ZoneOffset.UTC)),
                ZoneOffset.UTC));
    String fieldParameters = "(text,timestamptz|text,timestamp|text,date|text,interval)";
    functions.add("extract" + fieldParameters + ":numeric", TimeFunctions::extractField);
    functions.add(
        "date_part" + fieldParameters + ":float8", call -> extractField(call).doubleValue());
    functions.add(
        "to_char(timestamptz,text|timestamp,text):text",
        call -> TimeTemplates.formatTime(toOffsetTime(call, 0), call.getText(1)));
    functions.add(
        "to_char(numeric,text|float8,text|interval,text):text",
        _ -> {
          throw SqlException.unsupported(
              "to_char of a number or interval", "Use round(), or a cast to text.");
        });
    functions.add(
        "to_timestamp(text,text):timestamptz",
        call -> TimeTemplates.parseTime(call.getText(0), call.getText(1), call.getZone()));
    functions.add(
        "to_date(text,text):date",
        call ->
            LocalDate.ofInstant(
                TimeTemplates.parseTime(call.getText(0), call.getText(1), Zone.UTC),
                ZoneOffset.UTC));
    functions.add(
        "to_timestamp(float8):timestamptz",
        call ->
            DateTimes.ofEpochMicros(
                (Long)
                    Casts.castValue(
                        call.getDouble(0) * Interval.MICROS_PER_SECOND,
                        SqlType.FLOAT8,
                        SqlType.INT8,
                        call.getContext())));
    functions.add(
        "make_date(int4,int4,int4):date",
        call -> LocalDate.of((int) call.getLong(0), (int) call.getLong(1), (int) call.getLong(2)));
    functions.add(
        "date(timestamptz|timestamp|date):date", call -> toOffsetTime(call, 0).toLocalDate());
    for (String type : List.of("timestamptz", "timestamp")) {
      functions.add(
          "generate_series(T,T,interval):T".replace("T", type),
          SqlFunction.Form.SET,
          call ->
              NumberFunctions.createSeries(
                  call.get(0),
                  call.get(1),
                  Long.signum(call.getInterval(2).toTotalMicros()),
                  time -> addInterval(time, call.getInterval(2), call.getZone())));
    }
  }

  private static void registerArithmetic(Functions functions) {
    functions.add(
        "+(timestamp,interval):timestamp +(timestamptz,interval):timestamptz",
        call -> addInterval(call.get(0), call.getInterval(1), call.getZone()));
    functions.add(
        "+(interval,timestamp):timestamp +(interval,timestamptz):timestamptz",
        call -> addInterval(call.get(1), call.getInterval(0), call.getZone()));
    functions.add(
        "-(timestamp,interval):timestamp -(timestamptz,interval):timestamptz",
        call -> addInterval(call.get(0), call.getInterval(1).negate(), call.getZone()));
    functions.add(
        "-(timestamp,timestamp|timestamptz,timestamptz):interval",
        call ->
            Interval.ofMicros(
                ChronoUnit.MICROS.between(toOffsetTime(call, 1), toOffsetTime(call, 0))));
    functions.add("+(date,int4):date", call -> call.getDate(0).plusDays(call.getLong(1)));
    functions.add("+(int4,date):date", call -> call.getDate(1).plusDays(call.getLong(0)));
    functions.add("-(date,int4):date", call -> call.getDate(0).minusDays(call.getLong(1)));
    functions.add(
        "-(date,date):int4", call -> ChronoUnit.DAYS.between(call.getDate(1), call.getDate(0)));
    functions.add(
        "+(interval,interval):interval", call -> call.getInterval(0).plus(call.getInterval(1)));
    functions.add(
        "-(interval,interval):interval",
        call -> call.getInterval(0).plus(call.getInterval(1).negate()));
    functions.add("-(interval):interval", call -> call.getInterval(0).negate());
    functions.add(
        "*(interval,float8):interval",
        call -> call.getInterval(0).scale(field -> field * call.getDouble(1)));
    functions.add(
        "*(float8,interval):interval",
        call -> call.getInterval(1).scale(field -> field * call.getDouble(0)));
    functions.add(
        "/(interval,float8):interval",
        call -> {
          Numerics.checkDivisor(call.getDouble(1) != 0);
          return call.getInterval(0).scale(field -> field / call.getDouble(1));
        });
  }

  private static Object addInterval(Object time, Interval interval, Zone zone) {
    if (time instanceof LocalDateTime local) {
      return local
          .plusMonths(interval.months())
          .plusDays(interval.days())
          .plus(interval.micros(), ChronoUnit.MICROS);
    }
    Instant result = (Instant) time;
    if (interval.months() != 0) {
      result =
          TimeZones.toInstant(
              TimeZones.toLocalTime(result, zone).plusMonths(interval.months()), zone);
    }
    if (interval.days() != 0) {
      result =
          TimeZones.toInstant(TimeZones.toLocalTime(result, zone).plusDays(interval.days()), zone);
    }
    return result.plus(interval.micros(), ChronoUnit.MICROS);
  }

  private static Instant findBin(Interval stride, Instant time, Instant origin) {
    if (stride.months() != 0 || stride.toTotalMicros() <= 0) {
      throw SqlException.unsupported(
          "the stride " + stride, "Use a positive interval without months or years.");
    }
    return time.minus(
        Math.floorMod(ChronoUnit.MICROS.between(origin, time), stride.toTotalMicros()),
        ChronoUnit.MICROS);
  }

  private static BigDecimal extractField(Arguments call) {
    BigDecimal value =
        call.get(1) instanceof Interval interval
            ? TimeFields.extractField(call.getText(0), interval)
            : TimeFields.extractField(call.getText(0), toOffsetTime(call, 1));
    return call.get(1) instanceof LocalDate ? value.setScale(0, RoundingMode.DOWN) : value;
  }

  /** Gives a value without a zone the offset 0. */
  private static OffsetDateTime toOffsetTime(Arguments call, int index) {
    return switch (call.get(index)) {
      case Instant time -> time.atOffset(call.getZone().rules().getOffset(time));
      case LocalDate date -> date.atStartOfDay().atOffset(ZoneOffset.UTC);
      default -> call.getTimestamp(index).atOffset(ZoneOffset.UTC);
    };
  }
}
