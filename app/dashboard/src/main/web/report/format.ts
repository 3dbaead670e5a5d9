import { DateTime, Info } from "luxon";
import type { Fields, Value } from "../api/types";
import { findCurrency, findName } from "./catalog";
import type { ReportView } from "./context";
import { isInMicros, METRICS } from "./fields";

const TIME_FORMATS: Record<string, string> = {
  minute: "ccc d LLL yyyy, HH:mm ZZ",
  quarter_hour: "ccc d LLL yyyy, HH:mm ZZ",
  hour: "ccc d LLL yyyy, HH:mm ZZ",
  day: "ccc d LLL yyyy",
  week: "'Week of' d LLL yyyy",
  month: "LLLL yyyy",
  quarter: "'Q'q yyyy",
  year: "yyyy",
};

const numberFormats = new Map<string, Intl.NumberFormat>();

/** Intl formats a decimal string exactly, without converting it to a double. */
function formatNumber(value: string | number, options: Intl.NumberFormatOptions): string {
  const key = JSON.stringify(options);
  const format = numberFormats.get(key) ?? new Intl.NumberFormat(undefined, options);
  numberFormats.set(key, format);
  return format.format(value as Intl.StringNumericLiteral);
}

/** Uses the currency's own number of decimals, and more only up to maximumFractionDigits. */
export function formatMoney(
  micros: string | number,
  currency: string | undefined,
  maximumFractionDigits?: number,
): string {
  const amount = typeof micros === "string" ? `${micros}e-6` : micros / 1e6;
  return formatNumber(
    amount,
    currency
      ? { style: "currency", currency, maximumFractionDigits }
      : { minimumFractionDigits: 2, maximumFractionDigits: maximumFractionDigits ?? 2 },
  );
}

export function formatMetric(
  metric: string,
  value: string | number,
  currency: string | undefined,
): string {
  if (metric === "cpc_micros") return formatMoney(value, currency, 4);
  if (isInMicros(metric)) return formatMoney(value, currency);
  const isRate = metric === "ctr" || metric === "conversion_rate";
  if (isRate) return formatNumber(value, { style: "percent", minimumFractionDigits: 2 });
  // A declared ratio may be far below 1.
  const isSmall = Math.abs(Number(value)) < 0.1;
  return formatNumber(
    value,
    isSmall ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 2 },
  );
}

/** row supplies the advertiser or currency of value, if the report has several. */
export function formatValue(
  { entries, calendar }: ReportView,
  field: string,
  value: Value | undefined,
  row: Fields = {},
): string {
  if (value === null || value === undefined) return "–";
  const text = String(value);
  if (METRICS.includes(field))
    return formatMetric(
      field,
      typeof value === "number" ? value : text,
      findCurrency(entries, row),
    );
  if (field === "event_time" || field === "saved_at" || field === "declared_at")
    return DateTime.fromISO(text, { zone: calendar.zone }).toFormat("yyyy-LL-dd HH:mm:ss.SSS ZZ");
  const timeFormat = TIME_FORMATS[field];
  if (timeFormat) return DateTime.fromISO(text, { setZone: true }).toFormat(timeFormat);
  if (field === "day_of_week") return Info.weekdays()[Number(value) - 1] ?? text;
  return findName(entries, field, text, row) ?? (text || "(not set)");
}

export function formatChange(current: Value | undefined, previous: Value | undefined): string {
  const change = (Number(current) - Number(previous)) / Math.abs(Number(previous));
  return current !== null && Number.isFinite(change)
    ? formatNumber(change, {
        style: "percent",
        signDisplay: "exceptZero",
        maximumFractionDigits: 1,
      })
    : "–";
}
