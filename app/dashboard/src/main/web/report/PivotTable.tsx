import type { ReactNode } from "react";
import type { Report, Row } from "../api/types";
import { type Column, DataTable } from "../components/DataTable";
import { type ReportView, useReportView } from "./context";
import { DIMENSIONS, getFieldLabel } from "./fields";
import { formatValue } from "./format";
import { MAX_PAGE_ROW_COUNT } from "./queries";

const MAX_COLUMN_COUNT = 62;

/** One metric, with the values of columnKey across and those of rowKeys down. */
export interface PivotLayout {
  rowKeys: string[];
  columnKey: string;
  metric: string;
}

/** Returns the request fields for the cells and all their sums, which thus share one snapshot. */
export function createPivotFields({ rowKeys, columnKey, metric }: PivotLayout): object {
  const timeKeys = [...rowKeys, columnKey].filter((key) => !DIMENSIONS.includes(key));
  return {
    group_by: [...rowKeys, columnKey],
    subtotals: [rowKeys, [columnKey]],
    order_by: [...timeKeys.map((field) => ({ field })), { field: metric, direction: "desc" }],
    limit: MAX_PAGE_ROW_COUNT,
  };
}

/** Returns the subtotals of the rows, in their order. */
export function listPivotRows({ columnKey }: PivotLayout, report: Report): Row[] {
  return report.subtotals?.filter((row) => !(columnKey in row)) ?? [];
}

function createColumns(view: ReportView, layout: PivotLayout, report: Report): Column<Row>[] {
  const { rowKeys, columnKey, metric } = layout;
  const getCellId = (row: Row, column: Row): string =>
    JSON.stringify([...rowKeys.map((key) => row[key]), column[columnKey]]);
  const cells = new Map(report.rows.map((row) => [getCellId(row, row), row]));
  const formatCell = (cell: Row | undefined): string =>
    formatValue(view, metric, cell?.[metric], cell);
  const isTotal = (row: Row): boolean => row === report.totals;
  return [
    ...rowKeys.map((key, index) => ({
      id: key,
      label: getFieldLabel(key),
      renderCell: (row: Row) =>
        isTotal(row)
          ? index === 0 && <strong>Total</strong>
          : formatValue(view, key, row[key], row),
    })),
    ...(report.subtotals ?? [])
      .filter((column) => columnKey in column)
      .slice(0, MAX_COLUMN_COUNT)
      .map((column) => ({
        id: `${columnKey}=${column[columnKey]}`,
        label: formatValue(view, columnKey, column[columnKey], column),
        isNumeric: true,
        renderCell: (row: Row) =>
          formatCell(isTotal(row) ? column : cells.get(getCellId(row, column))),
      })),
    { id: "total", label: "Total", isNumeric: true, renderCell: formatCell },
  ];
}

/** Shows rows, a page of listPivotRows, above the sums of all rows. */
export function PivotTable({
  layout,
  report,
  rows,
}: {
  layout: PivotLayout;
  report: Report;
  rows: Row[];
}): ReactNode {
  const view = useReportView();
  if (report.truncated)
    return (
      <p className="notice warning" role="alert">
        A pivot table can have {MAX_PAGE_ROW_COUNT.toLocaleString()} cells. Add a filter.
      </p>
    );
  const columnCount = report.subtotals?.filter((row) => layout.columnKey in row).length ?? 0;
  return (
    <>
      <p className="muted">
        {getFieldLabel(layout.metric)} by {getFieldLabel(layout.columnKey).toLowerCase()}.
        {columnCount > MAX_COLUMN_COUNT &&
          ` Showing ${MAX_COLUMN_COUNT} of ${columnCount.toLocaleString()} columns. The totals cover all.`}
      </p>
      <DataTable
        label="Pivot"
        rows={rows.length > 0 && report.totals ? [...rows, report.totals] : rows}
        columns={createColumns(view, layout, report)}
      />
    </>
  );
}
