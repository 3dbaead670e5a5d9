import { DateTime } from "luxon";
import type { ReactNode } from "react";
import { useCalendar } from "../report/calendar";
import { describeRange } from "../report/ranges";

export interface Period {
  from: string;
  /** An adjustment states only the start of its period. */
  to?: string;
  time_zone: string;
}

/** Shows a statement's UTC instants as dates in its zone. */
export function PeriodLabel({ period }: { period: Period }): ReactNode {
  const zone = useCalendar(period.time_zone, true).data?.zone;
  if (!zone) return "…";
  const from = DateTime.fromISO(period.from, { zone });
  return period.to
    ? describeRange({ from, to: DateTime.fromISO(period.to, { zone }) })
    : from.toFormat("d LLL yyyy");
}
