import { DateTime, type Zone } from "luxon";
import { type ReactNode, useRef } from "react";
import type { Report, Row } from "../api/types";
import { hasCurrencyChange, hasMixedCurrencies } from "./catalog";
import { listCyclicFilters, type ReportView, useReportView } from "./context";
import { isMonetary } from "./fields";
import { type ReportQuery, useReportQuery } from "./queries";
import { ReportStatus } from "./ReportStatus";
import { describeRange, selectChartGrain } from "./ranges";
import { TimeChart } from "./TimeChart";
import { Totals } from "./Totals";

interface OverviewQueries {
  series: ReportQuery;
  /** Runs only with cyclic filters, by whose keys it groups. */
  cyclicTotals: ReportQuery;
  metrics: string[];
}

export function useOverviewQueries(view: ReportView): OverviewQueries {
  const summable = view.state.metrics.filter(
    (metric) => !isMonetary(metric) || !hasMixedCurrencies(view.entries),
  );
  const metrics = summable.length > 0 ? summable : ["impressions"];
  const cyclicKeys = listCyclicFilters(view).map(([key]) => key);
  return {
    series: useReportQuery(view, {
      group_by: [selectChartGrain(view.range, view.state.by_minute !== ""), ...cyclicKeys],
      metrics,
      totals: cyclicKeys.length === 0,
    }),
    cyclicTotals: useReportQuery(
      view,
      cyclicKeys.length > 0 ? { group_by: cyclicKeys, metrics } : null,
    ),
    metrics,
  };
}

export function selectChartMetric({ state }: ReportView, metrics: string[]): string {
  return metrics.includes(state.chart) ? state.chart : (metrics[0] ?? "");
}

function describeComparison(comparison: NonNullable<Report["comparison"]>, zone: Zone): string {
  const [period, ...unmatched] = [comparison, ...comparison.unmatched].map(({ from, to }) =>
    describeRange({ from: DateTime.fromISO(from, { zone }), to: DateTime.fromISO(to, { zone }) }),
  );
  const note =
    unmatched.length > 0
      ? ` The totals include ${unmatched.join(", ")}, for which the chart has no counterpart.`
      : "";
  return `Compared with ${period}.${note}`;
}

/**
 * The totals and the chart. The totals are those of the table's answer if it has any, so that both
 * come from one snapshot.
 */
export function Overview({
  series,
  cyclicTotals,
  metrics,
  tableTotals,
}: OverviewQueries & { tableTotals: Row | undefined }): ReactNode {
  const view = useReportView();
  const isSelected = (row: Row): boolean =>
    listCyclicFilters(view).every(([key, value]) => String(row[key]) === value);
  const report = series.request.data;
  const needsFocus = useRef(false);
  const chartMetric = selectChartMetric(view, metrics);
  return (
    <section className="panel" aria-label="Overview">
      <Totals
        metrics={metrics}
        totals={tableTotals ?? report?.totals ?? cyclicTotals.request.data?.rows.find(isSelected)}
        chartMetric={chartMetric}
      />
      {view.state.metrics.some((metric) => !metrics.includes(metric)) && (
        <p className="muted">
          {hasCurrencyChange(view.entries)
            ? "A currency changes within these dates, so amounts appear only in the table."
            : "These advertisers have different or unknown currencies, so amounts appear only in the table."}
        </p>
      )}
      {report?.comparison && (
        <p className="muted">{describeComparison(report.comparison, view.calendar.zone)}</p>
      )}
      {cyclicTotals.request.isEnabled && <ReportStatus query={cyclicTotals} />}
      <div className="chart-area">
        <ReportStatus query={series} />
        {report && (
          <TimeChart
            report={{ ...report, rows: report.rows.filter(isSelected) }}
            grain={selectChartGrain(view.range, view.state.by_minute !== "")}
            metric={chartMetric}
            needsFocus={needsFocus}
          />
        )}
      </div>
    </section>
  );
}
