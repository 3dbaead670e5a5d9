import { DateTime } from "luxon";
import type { ReactNode } from "react";
import type { Completeness } from "../api/types";
import { useReportView } from "./context";

export function CompletenessBanner({ completeness }: { completeness: Completeness }): ReactNode {
  const { zone } = useReportView();
  const { status, watermark, closed_before, sites, data_loss = [] } = completeness;
  const formatTime = (time: string | null): string =>
    time ? DateTime.fromISO(time, { zone }).toFormat("d LLL HH:mm:ss") : "never";
  const describeSites = (selected: typeof sites): string[] =>
    selected.map((site) => `${site.site} (last complete: ${formatTime(site.watermark)})`);
  return (
    <p
      role="status"
      aria-label="Completeness"
      title={describeSites(sites).join("\n")}
      className={`notice completeness ${status === "partial" || data_loss.length > 0 ? "warning" : "success"}`}
    >
      <strong>{status}</strong>{" "}
      {status === "partial"
        ? `Events are delayed from ${describeSites(sites.filter((site) => site.delayed)).join(", ")}.`
        : `${sites.length === 1 ? "The site is" : `All ${sites.length} sites are`} counted through ${formatTime(watermark)}. Late events can still change figures after ${formatTime(closed_before)}.`}
      {data_loss.map((loss) => ` Data of ${loss.site} was declared lost: ${loss.reason}.`)}
    </p>
  );
}
