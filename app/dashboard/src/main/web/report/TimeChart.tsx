import { BarChart, LineChart } from "echarts/charts";
import { GridComponent, MarkAreaComponent, TooltipComponent } from "echarts/components";
import { type ECharts, type EChartsCoreOption, init, use as registerModules } from "echarts/core";
import { SVGRenderer } from "echarts/renderers";
import { DateTime } from "luxon";
import { type ReactNode, useEffect, useRef } from "react";
import type { Report, Row, Value } from "../api/types";
import { type ReportView, useReportView } from "./context";
import { narrowRange } from "./drill";
import { getFieldLabel, type TimeGrain } from "./fields";
import { formatValue } from "./format";
import { getNextBucket, listBuckets, serializeRange } from "./ranges";

registerModules([
  BarChart,
  LineChart,
  GridComponent,
  MarkAreaComponent,
  TooltipComponent,
  SVGRenderer,
]);

const AXIS_FORMATS = { hour: "d LLL HH:mm", day: "d LLL", week: "d LLL", month: "LLL yyyy" };

interface Properties {
  report: Report;
  grain: TimeGrain;
  metric: string;
}

interface Bucket {
  start: DateTime;
  row?: Row;
}

/** Returns the report's rows in time order, with the buckets that have no events between them. */
function fillBuckets({ range, zone }: ReportView, report: Report, grain: TimeGrain): Bucket[] {
  const buckets: Bucket[] = [
    ...listBuckets(range, grain).map((start) => ({ start })),
    ...report.rows.map((row) => ({ start: DateTime.fromISO(String(row[grain]), { zone }), row })),
  ];
  return [...new Map(buckets.map((bucket) => [+bucket.start, bucket])).values()].sort(
    (left, right) => +left.start - +right.start,
  );
}

function createChartOptions(
  view: ReportView,
  { report, grain, metric }: Properties,
  buckets: Bucket[],
): EChartsCoreOption {
  const toNumber = (value: Value | undefined): number | null =>
    value === null || value === undefined ? null : Number(value);
  const formatMetric = (value: number | undefined): string => formatValue(view, metric, value);
  const watermarkMs = Date.parse(report.completeness.watermark ?? "") || 0;
  const firstIncompleteIndex =
    +view.range.to <= watermarkMs
      ? -1
      : buckets.findIndex(({ start }) => +getNextBucket(start, grain) > watermarkMs);
  const markArea = {
    silent: true,
    itemStyle: { color: "rgba(217, 119, 6, 0.16)" },
    label: { color: "#92400e" },
    data:
      firstIncompleteIndex < 0
        ? []
        : [[{ name: "Incomplete", xAxis: firstIncompleteIndex }, { xAxis: buckets.length - 1 }]],
  };
  const current = {
    type: "bar",
    name: getFieldLabel(metric),
    color: "#2f63d8",
    barMaxWidth: 64,
    markArea,
    data: buckets.map(({ row }) => toNumber(row?.[metric])),
  };
  const previous = {
    type: "line",
    name: "Previous period",
    color: "#1c2433",
    lineStyle: { type: "dashed", width: 1.5 },
    data: buckets.map(({ row }) => toNumber(row?.previous?.[metric])),
  };
  return {
    animation: false,
    grid: { left: 8, right: 24, top: 28, bottom: 28 },
    tooltip: { trigger: "axis", renderMode: "richText", valueFormatter: formatMetric },
    xAxis: {
      type: "category",
      data: buckets.map(({ start }) => start.toFormat(AXIS_FORMATS[grain])),
      axisTick: { interval: 0 },
    },
    yAxis: { type: "value", axisLabel: { formatter: formatMetric } },
    series: view.state.compare ? [current, previous] : [current],
  };
}

/** Charts one metric, shaded past the watermark. A click narrows the range to a bucket. */
export function TimeChart(properties: Properties): ReactNode {
  const view = useReportView();
  const container = useRef<HTMLDivElement>(null);
  const chart = useRef<ECharts>(null);

  useEffect(() => {
    const instance = init(container.current, null, { renderer: "svg" });
    const observer = new ResizeObserver(() => instance.resize());
    observer.observe(instance.getDom());
    chart.current = instance;
    return () => {
      observer.disconnect();
      instance.dispose();
    };
  }, []);

  useEffect(() => {
    const buckets = fillBuckets(view, properties.report, properties.grain);
    chart.current?.setOption(createChartOptions(view, properties, buckets), { notMerge: true });
    chart.current?.off("click").on("click", ({ dataIndex }) => {
      const start = buckets[dataIndex]?.start;
      if (start)
        view.updateState({
          range: serializeRange(narrowRange(view.range, start, properties.grain)),
        });
    });
  }, [view, properties]);

  return (
    <div
      ref={container}
      className="chart"
      role="img"
      aria-label={`${getFieldLabel(properties.metric)} by ${properties.grain}`}
    />
  );
}
