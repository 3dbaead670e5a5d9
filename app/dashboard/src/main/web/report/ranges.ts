import { DateTime, type DurationLike, Interval } from "luxon";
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

/** Returns the start of the bucket after the one that starts at start. */
export function getNextBucket(start: DateTime, grain: TimeGrain): DateTime {
  const next = start.plus({ [grain]: 1 });
  // startOf can select the first of two repeated daylight saving hours.
  return grain === "hour" && next.minute === 0
    ? next
    : (DateTime.max(next.startOf(grain), start.plus({ minutes: 30 })) ?? next);
}

export function resolveRange(range: string, zone: string): TimeRange {
  const preset = PRESETS.get(range || DEFAULT_PRESET);
  if (preset) {
    const current = DateTime.local({ zone }).startOf(preset.unit);
    const to = preset.isPrevious ? current : getNextBucket(current, preset.unit);
    return resolveRange(serializeRange({ from: to.minus(preset.length).startOf("day"), to }), zone);
  }
  const { start, end } = Interval.fromISO(range, { zone });
  if (!start || !end) throw new SyntaxError(`range=${range} is not a time range in zone=${zone}`);
  return { from: start, to: end };
}

export function serializeRange({ from, to }: TimeRange): string {
  return [from, to].map((time) => time.toISO({ suppressMilliseconds: true })).join("/");
}

export function selectChartGrain({ from, to }: TimeRange): TimeGrain {
  const dayCount = to.diff(from).as("days");
  if (dayCount <= 3) return "hour";
  return dayCount <= 120 ? "day" : "month";
}

export function listBuckets({ from, to }: TimeRange, grain: TimeGrain): DateTime[] {
  const buckets = [];
  for (let start = from.startOf(grain); start < to; start = getNextBucket(start, grain))
    buckets.push(start);
  return buckets;
}
