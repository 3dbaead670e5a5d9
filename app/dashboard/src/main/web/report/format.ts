import { DateTime, Info } from "luxon";
import type { CatalogEntry, Value } from "../api/types";
import type { ReportView } from "./context";
import { METRICS } from "./fields";

const TIME_FORMATS: Record<string, string> = {
  event_time: "yyyy-LL-dd HH:mm:ss.SSS ZZ",
  hour: "ccc d LLL yyyy, HH:mm ZZ",
  day: "ccc d LLL yyyy",
  week: "'Week of' d LLL yyyy",
  month: "LLLL yyyy",
};

const numberFormats = new Map<string, Intl.NumberFormat>();

/** Returns the names of a dimension's ids, or undefined if its values are text. */
export function getNamesById(
  entry: CatalogEntry,
  dimension: string,
): Record<string, string> | undefined {
  return new Map([
    ["campaign", entry.campaigns],
    ["ad_group", entry.ad_groups],
    ["creative", entry.creatives],
  ]).get(dimension);
}

/** Intl formats a decimal string exactly, without converting it to a double. */
function formatNumber(value: string | number, options: Intl.NumberFormatOptions): string {
  const key = JSON.stringify(options);
  const format = numberFormats.get(key) ?? new Intl.NumberFormat(undefined, options);
  numberFormats.set(key, format);
  return format.format(value as Intl.StringNumericLiteral);
}

export function formatMoney(
  micros: string | number,
  currency: string | undefined,
  maximumFractionDigits: number,
): string {
  const amount = typeof micros === "string" ? `${micros}e-6` : micros / 1e6;
  return formatNumber(amount, {
    style: currency ? "currency" : "decimal",
    currency,
    minimumFractionDigits: 2,
    maximumFractionDigits,
  });
}

function formatMetric(
  metric: string,
  value: string | number,
  currency: string | undefined,
): string {
  if (metric.endsWith("_micros"))
    return formatMoney(value, currency, Math.abs(Number(value)) < 1e5 ? 4 : 2);
  const isRate = metric === "ctr" || metric === "conversion_rate";
  return formatNumber(
    value,
    isRate ? { style: "percent", minimumFractionDigits: 2 } : { maximumFractionDigits: 2 },
  );
}

export function formatValue(
  { entry, zone }: ReportView,
  field: string,
  value: Value | undefined,
): string {
  if (value === null || value === undefined) return "–";
  const text = String(value);
  if (METRICS.includes(field))
    return formatMetric(field, typeof value === "number" ? value : text, entry.currency);
  const timeFormat = TIME_FORMATS[field];
  if (timeFormat) return DateTime.fromISO(text, { zone }).toFormat(timeFormat);
  if (field === "day_of_week") return Info.weekdays()[Number(value) - 1] ?? text;
  return getNamesById(entry, field)?.[text] ?? (text || "(not set)");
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
