import type { ReactNode } from "react";
import CreatableSelect from "react-select/creatable";
import { useApi } from "../api/requests";
import type { Session } from "../api/session";
import type { CatalogEntry, Report } from "../api/types";
import { RequestStatus } from "../components/RequestStatus";
import { navigateTo, useQueryString } from "../navigation";
import { CompletenessBanner } from "./CompletenessBanner";
import { createSelection, REFRESH_OPTIONS, ReportContext, useReportView } from "./context";
import { EventTable } from "./EventTable";
import { FilterBar } from "./FilterBar";
import { GroupTable } from "./GroupTable";
import { RangeControls } from "./RangeControls";
import { resolveRange, selectChartGrain } from "./ranges";
import { parseState, type ReportState, serializeState } from "./state";
import { TimeChart } from "./TimeChart";
import { Totals } from "./Totals";

function ReportBody(): ReactNode {
  const view = useReportView();
  const { state } = view;
  const grain = selectChartGrain(view.range);
  const request = {
    ...createSelection(view),
    group_by: [grain],
    metrics: state.metrics,
    totals: true,
    compare: state.compare || null,
  };
  const series = useApi<Report>("/v1/query", request, REFRESH_OPTIONS);
  const chartMetric = state.metrics.includes(state.chart) ? state.chart : (state.metrics[0] ?? "");
  return (
    <>
      <FilterBar />
      {series.data && <CompletenessBanner completeness={series.data.completeness} />}
      <RequestStatus request={series} />
      <section className="panel">
        <Totals totals={series.data?.totals} chartMetric={chartMetric} />
        {series.data ? (
          <TimeChart report={series.data} grain={grain} metric={chartMetric} />
        ) : (
          <div className="chart" />
        )}
      </section>
      {state.view === "events" ? (
        <EventTable key={JSON.stringify([request, state])} />
      ) : (
        <GroupTable />
      )}
    </>
  );
}

export function ReportPage({ session }: { session: Session }): ReactNode {
  const state = parseState(useQueryString());
  const catalog = useApi<{ advertisers: CatalogEntry[] }>("/v1/catalog");
  const namesById = new Map(session.advertisers.map((id) => [id, id]));
  for (const { id, name } of catalog.data?.advertisers ?? []) namesById.set(id, name ?? id);
  const advertiser = state.advertiser || ([...namesById.keys()][0] ?? "");
  const entry = useApi<CatalogEntry>(`/v1/catalog/${encodeURIComponent(advertiser)}`, undefined, {
    enabled: advertiser !== "",
  });
  const zone = state.zone || entry.data?.time_zone || "UTC";
  const updateState = (changes: Partial<ReportState>): void =>
    navigateTo(serializeState({ ...state, advertiser, ...changes }));
  const view = entry.data
    ? { state, entry: entry.data, zone, range: resolveRange(state.range, zone), updateState }
    : null;
  const toOption = (id: string) => ({ value: id, label: namesById.get(id) ?? id });
  return (
    <ReportContext value={view}>
      <div className="toolbar">
        <div className="field advertiser">
          Advertiser
          <CreatableSelect
            aria-label="Advertiser"
            placeholder="Name or id"
            options={[...namesById.keys()].map(toOption)}
            value={advertiser ? toOption(advertiser) : null}
            isValidNewOption={(text) => /^\d+$/.test(text)}
            formatCreateLabel={(id) => `Advertiser ${id}`}
            onChange={(option) =>
              updateState({ advertiser: option?.value ?? "", filters: [], zone: "" })
            }
          />
        </div>
        {view && <RangeControls />}
      </div>
      {view ? <ReportBody /> : <RequestStatus request={advertiser ? entry : catalog} />}
      {!advertiser && catalog.data && (
        <p className="muted">Enter an advertiser's id to see its reports.</p>
      )}
    </ReportContext>
  );
}
