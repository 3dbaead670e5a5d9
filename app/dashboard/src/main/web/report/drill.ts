import { DateTime } from "luxon";
import type { Fields } from "../api/types";
import type { ReportView } from "./context";
import { DIMENSIONS, isTimeGrain } from "./fields";
import { narrowRange, serializeRange } from "./ranges";
import type { ReportState } from "./state";

const DRILL_DIMENSIONS = ["campaign", "creative"];
const FINEST_GRAINS = ["minute", "quarter_hour", "hour"];

/** Selects the events of row, grouped by the next of campaign, creative, hour and raw events. */
export function drillIntoRow({ state, range }: ReportView, row: Fields): Partial<ReportState> {
  const dimensions = DIMENSIONS.filter((key) => key in row);
  const filters = [
    ...state.filters.filter((filter) => !dimensions.includes(filter.dimension)),
    ...dimensions.map((dimension) => ({ dimension, op: "in", values: [String(row[dimension])] })),
  ];
  const grain = state.groupBy.find(isTimeGrain);
  const bucketRange =
    grain &&
    narrowRange(range, DateTime.fromISO(String(row[grain]), { zone: range.from.zone }), grain);
  const changes = {
    filters,
    range: bucketRange ? serializeRange(bucketRange) : state.range,
    sort: "",
  };
  const nextDimension = DRILL_DIMENSIONS.find(
    (name) =>
      !filters.some(
        ({ dimension, op, values }) => dimension === name && op === "in" && values.length === 1,
      ),
  );
  const cyclicKeys = {
    hour_of_day: String(row.hour_of_day ?? ""),
    day_of_week: String(row.day_of_week ?? ""),
  };
  // A cell of a cyclic key opens its raw events.
  if (
    cyclicKeys.hour_of_day ||
    cyclicKeys.day_of_week ||
    (!nextDimension && FINEST_GRAINS.includes(grain ?? ""))
  ) {
    return { ...changes, ...cyclicKeys, view: "events" };
  }
  return { ...changes, groupBy: [nextDimension ?? "hour"] };
}
