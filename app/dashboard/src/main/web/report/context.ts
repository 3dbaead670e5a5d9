import { createContext, useContext } from "react";
import type { CatalogEntry } from "../api/types";
import type { TimeRange } from "./ranges";
import type { ReportState } from "./state";

export const REFRESH_OPTIONS = { refetchInterval: 10_000 };

/** The URL's state, with its defaults resolved for one advertiser. */
export interface ReportView {
  state: ReportState;
  entry: CatalogEntry;
  zone: string;
  range: TimeRange;
  updateState: (changes: Partial<ReportState>) => void;
}

export const ReportContext = createContext<ReportView | null>(null);

export function useReportView(): ReportView {
  const view = useContext(ReportContext);
  if (!view) throw new Error("useReportView needs a ReportContext");
  return view;
}

/** Returns the request fields that select the report's events. */
export function createSelection({ state, entry, zone, range }: ReportView): object {
  return {
    advertiser: entry.id,
    from: range.from.toUTC().toISO(),
    to: range.to.toUTC().toISO(),
    time_zone: zone,
    filters: state.filters,
    integers_as_strings: true,
  };
}
