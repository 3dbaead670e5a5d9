import { DateTime } from "luxon";
import type { Report, Row } from "../api/types";
import {
  getDayStart,
  getNextBucket,
  isAligned,
  isWholeDays,
  listBuckets,
  narrowRange,
  serializeBounds,
  type TimeRange,
} from "./ranges";

const GRAINS_WITHIN_MONTH = ["minute", "quarter_hour", "hour", "day", "week"] as const;

/** Returns the start of the range that `previous_period` compares range with. */
export function findPreviousStart(range: TimeRange): DateTime {
  const { from, to } = range;
  if (!isWholeDays(range)) return from.minus(to.diff(from));
  const unit = isAligned(range, "month") ? "months" : "days";
  return from.minus({ [unit]: Math.round(to.diff(from, unit).get(unit)) }).startOf("day");
}

/** Returns the request fields that compare the elapsed part of range with that of the previous period. */
export function createComparison(range: TimeRange, now: DateTime): object {
  const { from, to } = range;
  if (to <= now) return { compare: "previous_period" };
  if (now <= from) return {};
  if (isAligned(range, "month")) {
    const months = Math.round(to.diff(from, "months").months);
    const shifted = now.minus({ months });
    // On 30 March, all of February has elapsed.
    const end = shifted.day === now.day ? shifted : getNextBucket(shifted.startOf("day"), "day");
    return { compare: serializeBounds({ from: getDayStart(from.minus({ months })), to: end }) };
  }
  const length = isWholeDays(range)
    ? { days: Math.round(to.diff(from, "days").days) }
    : to.diff(from);
  // The server would shift ranges of different lengths by months if they start on the same date.
  return {
    to: now.toISO(),
    compare: serializeBounds({
      from: isWholeDays(range) ? getDayStart(from.minus(length)) : from.minus(length),
      to: now.minus(length),
    }),
  };
}

/** Removes `previous` from each time bucket with a date that the compared month lacks. */
export function removeUnequalComparisons(report: Report, range: TimeRange): Report {
  const grain = GRAINS_WITHIN_MONTH.find((key) => report.rows[0]?.[key]);
  if (!grain || report.comparison?.shift.unit !== "months") return report;
  const months = Number(report.comparison.shift.amount);
  const unequalBuckets = new Set(
    [...new Set(report.rows.map((row) => row[grain]))].filter((key) => {
      const start = DateTime.fromISO(String(key), { zone: range.from.zone });
      return listBuckets(narrowRange(range, start, grain), "day").some(
        (date) => date.minus({ months }).day !== date.day,
      );
    }),
  );
  const rows = report.rows.map(
    (row): Row => (unequalBuckets.has(row[grain]) ? { ...row, previous: undefined } : row),
  );
  return { ...report, rows };
}
