import { type ReactNode, useRef } from "react";
import { CompletenessBanner } from "./CompletenessBanner";
import { useReportView } from "./context";
import { EventTable, useEventPage } from "./EventTable";
import { FilterBar } from "./FilterBar";
import { getFieldLabel } from "./fields";
import { formatValue } from "./format";
import { GroupTable } from "./GroupTable";
import { createGroupLayout } from "./groups";
import { Overview, selectChartMetric, useOverviewQueries } from "./Overview";
import { useReportQuery } from "./queries";
import type { ReportState } from "./state";

/** Owns every query of the report, so that one banner can describe all figures on the page. */
export function ReportBody(): ReactNode {
  const view = useReportView();
  const showsEvents = view.state.view === "events";
  const overview = useOverviewQueries(view);
  const layout = createGroupLayout(view, selectChartMetric(view, overview.metrics));
  const hasTotals = view.state.metrics.every((metric) => overview.metrics.includes(metric));
  const totalsFields = layout.pivot
    ? { metrics: overview.metrics, totals: true }
    : { totals: hasTotals };
  const groups = useReportQuery(
    view,
    showsEvents ? null : { ...layout.pageFields, ...totalsFields },
  );
  const events = useEventPage(view, showsEvents);
  const lateFields = (groups.request.data ?? overview.series.request.data)?.declared_after_start;
  const panel = useRef<HTMLElement>(null);
  // The activated button disappears with the old table, so the focus moves to their container.
  const replaceTable = (changes: Partial<ReportState>): void => {
    panel.current?.focus({ preventScroll: true });
    view.updateState(changes);
  };
  return (
    <>
      <FilterBar />
      <CompletenessBanner
        requests={[
          overview.series.request,
          overview.cyclicTotals.request,
          showsEvents ? events : groups.request,
        ]}
      />
      {lateFields?.map(({ field, declared_at }) => (
        <p key={field} className="notice muted">
          {getFieldLabel(field)} was declared at {formatValue(view, "declared_at", declared_at)}.
          Earlier events may lack it.
        </p>
      ))}
      <Overview {...overview} tableTotals={showsEvents ? undefined : groups.request.data?.totals} />
      <section className="panel" aria-label="Details" ref={panel} tabIndex={-1}>
        {showsEvents ? (
          <EventTable page={events} onReplace={replaceTable} />
        ) : (
          <GroupTable layout={layout} query={groups} onReplace={replaceTable} />
        )}
      </section>
    </>
  );
}
