import { BarChart, LineChart } from "echarts/charts";
import {
  GridComponent,
  LegendComponent,
  MarkAreaComponent,
  TooltipComponent,
} from "echarts/components";
import { type ECharts, type EChartsCoreOption, init, use as registerModules } from "echarts/core";
import { SVGRenderer } from "echarts/renderers";
import { DateTime } from "luxon";
import {
  type ReactNode,
  type RefObject,
  useEffect,
  useRef,
  useState,
  useSyncExternalStore,
} from "react";
import type { Report, Row, Value } from "../api/types";
import { findCurrency } from "./catalog";
import { type ReportView, useReportView } from "./context";
import { getFieldLabel } from "./fields";
import { formatMoney, formatValue } from "./format";
import { type ChartGrain, getNextBucket, listBuckets, narrowRange, serializeRange } from "./ranges";

registerModules([
  BarChart,
  LineChart,
  GridComponent,
  LegendComponent,
  MarkAreaComponent,
  TooltipComponent,
  SVGRenderer,
]);

const AXIS_FORMATS = { minute: "HH:mm", hour: "d LLL HH:mm", day: "d LLL", month: "LLL yyyy" };
const ARROW_STEPS: Record<string, number> = { ArrowLeft: -1, ArrowRight: 1 };
const DARK_SCHEME = matchMedia("(prefers-color-scheme: dark)");

function subscribeToColorScheme(listener: () => void): () => void {
  DARK_SCHEME.addEventListener("change", listener);
  return () => DARK_SCHEME.removeEventListener("change", listener);
}

function getColor(name: string): string {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();
}

interface Properties {
  report: Report;
  grain: ChartGrain;
  metric: string;
  /** Set by Enter, which removes the chart while the next report loads. */
  needsFocus: RefObject<boolean>;
}

interface Bucket {
  start: DateTime;
  row?: Row;
}

/** Returns the report's rows in time order, with the buckets that have no events between them. */
function fillBuckets({ range }: ReportView, report: Report, grain: ChartGrain): Bucket[] {
  const buckets: Bucket[] = [
    ...listBuckets(range, grain).map((start) => ({ start })),
    ...report.rows.map((row) => ({
      start: DateTime.fromISO(String(row[grain]), { setZone: true }),
      row,
    })),
  ];
  const getKey = ({ start }: Bucket) =>
    grain === "minute" || grain === "hour" ? +start : start.toISODate();
  return [...new Map(buckets.map((bucket) => [getKey(bucket), bucket])).values()].sort(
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
  // The series hold doubles, which round sums above 2^53.
  const createTooltip = (getValue: (row: Row | undefined) => Value | undefined) => ({
    valueFormatter: (_: unknown, index: number) =>
      formatValue(view, metric, getValue(buckets[index]?.row)),
  });
  const watermarkMs = Date.parse(report.completeness.watermark ?? "") || 0;
  const firstIncompleteIndex =
    +view.range.to <= watermarkMs
      ? -1
      : buckets.findIndex(({ start }) => +getNextBucket(start, grain) > watermarkMs);
  const markArea = {
    silent: true,
    itemStyle: { color: "rgba(217, 119, 6, 0.16)" },
    label: { color: getColor("warning") },
    data:
      firstIncompleteIndex < 0
        ? []
        : [[{ name: "Incomplete", xAxis: firstIncompleteIndex }, { xAxis: buckets.length - 1 }]],
  };
  const current = {
    type: "bar",
    name: getFieldLabel(metric),
    color: getColor("accent"),
    barMaxWidth: 64,
    markArea,
    tooltip: createTooltip((row) => row?.[metric]),
    data: buckets.map(({ row }) => toNumber(row?.[metric])),
  };
  const previous = {
    type: "line",
    name: "Previous period",
    color: getColor("text"),
    lineStyle: { type: "dashed", width: 1.5 },
    tooltip: createTooltip((row) => row?.previous?.[metric]),
    data: buckets.map(({ row }) => toNumber(row?.previous?.[metric])),
  };
  const formatTick = (value: number): string =>
    metric.endsWith("_micros")
      ? formatMoney(value, findCurrency(view.entries), 6)
      : formatValue(view, metric, value);
  const color = getColor("muted");
  return {
    animation: false,
    legend: { show: Boolean(report.comparison), top: 0, selectedMode: false, textStyle: { color } },
    grid: { left: 8, right: 32, top: 44, bottom: 28 },
    tooltip: { trigger: "axis", renderMode: "richText" },
    xAxis: {
      type: "category",
      data: buckets.map(({ start }) => start.toFormat(AXIS_FORMATS[grain])),
      axisTick: { interval: grain === "minute" ? "auto" : 0 },
      axisLabel: { color },
    },
    yAxis: {
      type: "value",
      axisLabel: { formatter: formatTick, color },
      splitLine: { lineStyle: { color: getColor("border") } },
    },
    series: report.comparison ? [current, previous] : [current],
  };
}

/** Charts one metric, shaded past the watermark. A click or Enter narrows the range to a bucket. */
export function TimeChart(properties: Properties): ReactNode {
  const view = useReportView();
  const container = useRef<HTMLDivElement>(null);
  const chart = useRef<ECharts>(null);
  useSyncExternalStore(subscribeToColorScheme, () => DARK_SCHEME.matches);
  const { report, grain, metric, needsFocus } = properties;
  const buckets = fillBuckets(view, report, grain);
  const [requestedIndex, setRequestedIndex] = useState(0);
  const focusedIndex = Math.min(requestedIndex, buckets.length - 1);
  const focused = buckets[focusedIndex];
  const openBucket = (index: number): void => {
    const start = buckets[index]?.start.setZone(view.calendar.zone);
    if (start) view.updateState({ range: serializeRange(narrowRange(view.range, start, grain)) });
  };
  const handleKey = (key: string): void => {
    needsFocus.current = key === "Enter";
    if (key === "Enter") openBucket(focusedIndex);
    const dataIndex = focusedIndex + (ARROW_STEPS[key] ?? 0);
    if (dataIndex === focusedIndex || !buckets[dataIndex]) return;
    setRequestedIndex(dataIndex);
  };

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
    chart.current?.setOption(createChartOptions(view, properties, buckets), { notMerge: true });
    chart.current?.off("click").on("click", ({ dataIndex }) => openBucket(dataIndex));
    if (needsFocus.current && document.activeElement === document.body)
      container.current?.focus({ preventScroll: true });
    needsFocus.current = false;
    // setOption removes the tooltip.
    if (container.current?.matches(":focus-visible"))
      chart.current?.dispatchAction({ type: "showTip", seriesIndex: 0, dataIndex: focusedIndex });
  });

  return (
    <div
      ref={container}
      className="chart"
      role="slider"
      tabIndex={0}
      aria-label={`${getFieldLabel(metric)} by ${grain}`}
      aria-valuemax={buckets.length - 1}
      aria-valuenow={focusedIndex}
      aria-valuetext={`${focused?.start.toFormat(AXIS_FORMATS[grain])}: ${formatValue(view, metric, focused?.row?.[metric])}`}
      onKeyDown={({ key }) => handleKey(key)}
    />
  );
}
