import { DateTime } from "luxon";
import type { ReactNode } from "react";
import { useCalendar } from "../report/calendar";
import { describeRange, getDayStart } from "../report/ranges";

export interface Period {
  from: string;
  /** An adjustment states only the start of its period. */
  to?: string;
  time_zone: string;
}

/** Shows a statement's UTC instants as dates in its zone, or as they are without its rules. */
export function PeriodLabel({ period }: { period: Period }): ReactNode {
  const calendar = useCalendar(period.time_zone, true);
  const zone = calendar.data?.zone;
  if (!zone)
    return calendar.failureReason ? [period.from, period.to ?? []].flat().join(" – ") : "…";
  const from = DateTime.fromISO(period.from, { zone });
  if (period.to) return describeRange({ from, to: DateTime.fromISO(period.to, { zone }) });
  // A period from before a change of zone does not start at midnight, nor always on that date.
  return from.toFormat(+from === +getDayStart(from) ? "d LLL yyyy" : "d LLL yyyy HH:mm ZZ");
}
