import { DateTime, type DurationLike, Interval, type Zone } from "luxon";
import type { TimeGrain } from "./fields";

/** A half-open time range in the report's zone. */
export interface TimeRange {
  from: DateTime;
  to: DateTime;
}

interface Preset {
  label: string;
  /** The range ends with the current unit, or with the one before it. */
  unit: "day" | "month";
  isPrevious?: boolean;
  length: DurationLike;
}

export const DEFAULT_PRESET = "last_30_days";
export const PRESETS = new Map<string, Preset>([
  ["today", { label: "Today", unit: "day", length: { days: 1 } }],
  ["yesterday", { label: "Yesterday", unit: "day", isPrevious: true, length: { days: 1 } }],
  ["last_7_days", { label: "Last 7 days", unit: "day", length: { days: 7 } }],
  ["last_30_days", { label: "Last 30 days", unit: "day", length: { days: 30 } }],
  ["this_month", { label: "This month", unit: "month", length: { months: 1 } }],
  ["last_month", { label: "Last month", unit: "month", isPrevious: true, length: { months: 1 } }],
  ["last_12_months", { label: "Last 12 months", unit: "month", length: { months: 12 } }],
]);

/** Returns the first instant of the day of time. Where midnight repeats, Luxon may select either. */
export function getDayStart(time: DateTime): DateTime {
  const start = time.startOf("day");
  return DateTime.min(start, ...start.getPossibleOffsets());
}

/** Like the server's, an hour bucket starts at a full hour or at a change of the offset. */
function findHourBound(time: DateTime, stepMinutes: 1 | -1): DateTime {
  let bound = time;
  while (bound.minute > 0 && bound.minus({ minutes: 1 }).offset === bound.offset)
    bound = bound.plus({ minutes: stepMinutes });
  return bound;
}

/** Returns the start of the bucket after the one that starts at start. */
export function getNextBucket(start: DateTime, grain: TimeGrain): DateTime {
  if (grain === "minute" || grain === "quarter_hour")
    return start.plus({ minutes: grain === "minute" ? 1 : 15 });
  return grain === "hour"
    ? findHourBound(start.plus({ minutes: 1 }), 1)
    : getDayStart(start.plus({ [grain]: 1 }));
}

/** Resolves a preset or an ISO 8601 interval. today is the server's date in zone. */
export function resolveRange(range: string, zone: Zone, today: string): TimeRange {
  const preset = PRESETS.get(range || DEFAULT_PRESET);
  if (preset) {
    const current = getDayStart(DateTime.fromISO(today, { zone }).startOf(preset.unit));
    const to = preset.isPrevious ? current : getNextBucket(current, preset.unit);
    return { from: getDayStart(to.minus(preset.length)), to };
  }
  const { start, end } = Interval.fromISO(range, { zone });
  if (!start || !end) throw new SyntaxError(`range=${range} is not a time range`);
  const [isStartDate, isEndDate] = range.split("/").map((text) => /^[-\d]+$/.test(text));
  return { from: isStartDate ? getDayStart(start) : start, to: isEndDate ? getDayStart(end) : end };
}

export function isAligned({ from, to }: TimeRange, unit: "day" | "month"): boolean {
  return [from, to].every((time) => time.minus(1)[unit] !== time[unit]);
}

export function isWholeDays(range: TimeRange): boolean {
  return isAligned(range, "day");
}

/** Writes whole days as dates, which the server resolves and which survive a change of zone. */
export function serializeBounds(range: TimeRange): { from: string; to: string } {
  const serializeTime = (time: DateTime): string =>
    String(isWholeDays(range) ? time.toISODate() : time.toISO({ suppressMilliseconds: true }));
  return { from: serializeTime(range.from), to: serializeTime(range.to) };
}

export function serializeRange(range: TimeRange): string {
  const { from, to } = serializeBounds(range);
  return `${from}/${to}`;
}

export function describeRange(range: TimeRange): string {
  const labels = isWholeDays(range)
    ? [range.from, range.to.minus(1)].map((time) => time.toFormat("d LLL yyyy"))
    : [range.from, range.to].map((time) => time.toFormat("d LLL yyyy HH:mm ZZ"));
  return [...new Set(labels)].join(" – ");
}

export type ChartGrain = "minute" | "hour" | "day" | "month";

/** The longest day has 25 hours. */
export function allowsMinutes({ from, to }: TimeRange): boolean {
  return to.diff(from).as("hours") <= 25;
}

export function selectChartGrain({ from, to }: TimeRange, prefersMinutes: boolean): ChartGrain {
  if (prefersMinutes && allowsMinutes({ from, to })) return "minute";
  const dayCount = to.diff(from).as("days");
  if (dayCount <= 3) return "hour";
  return dayCount <= 120 ? "day" : "month";
}

export function listBuckets({ from, to }: TimeRange, grain: ChartGrain): DateTime[] {
  const buckets = [];
  const minute = from.startOf("minute");
  const first =
    grain === "minute"
      ? minute
      : grain === "hour"
        ? findHourBound(minute, -1)
        : getDayStart(from.startOf(grain));
  for (let start = first; start < to; start = getNextBucket(start, grain)) buckets.push(start);
  return buckets;
}

/** Returns the part of range that lies in the bucket that begins at start. */
export function narrowRange(range: TimeRange, start: DateTime, grain: TimeGrain): TimeRange {
  const end = getNextBucket(start, grain);
  return { from: DateTime.max(start, range.from), to: DateTime.min(end, range.to) };
}
