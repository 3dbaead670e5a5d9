import type { Report, Row } from "../api/types";
import type { SortKey } from "../components/DataTable";
import { getNamesById, hasCurrencyChange, hasMixedCurrencies } from "./catalog";
import type { ReportView } from "./context";
import { DIMENSIONS, ID_DIMENSIONS, isMonetary } from "./fields";
import { formatValue } from "./format";
import { createPivotFields, listPivotRows, type PivotLayout } from "./PivotTable";
import { MAX_PAGE_ROW_COUNT } from "./queries";

export const PAGE_SIZES = [25, 100, 1000];
const DEFAULT_PAGE_SIZE = 25;
const NAME_COLLATOR = new Intl.Collator(undefined, { numeric: true });

/** The columns, order and page of the table of groups. */
export interface GroupLayout {
  keys: string[];
  sortKey: SortKey;
  /** The server orders ids, so the dashboard fetches all rows to order them by name. */
  sortsByName: boolean;
  offset: number;
  limit: number;
  /** The request fields for all rows. */
  fields: object;
  pageFields: object;
  /** Set if the table is a pivot table. */
  pivot?: PivotLayout;
}

/** Adds `advertiser` or `currency` where a row would merge advertisers' ids or currencies. */
function listKeys({ state, advertisers, entries }: ReportView): string[] {
  const { metrics } = state;
  const needsCurrency =
    hasCurrencyChange(entries) && metrics.some(isMonetary) && !state.groupBy.includes("currency");
  const groupBy = needsCurrency ? [...state.groupBy, "currency"] : state.groupBy;
  const needsAdvertiser =
    (advertisers.length > 1 && groupBy.some((key) => ID_DIMENSIONS.includes(key))) ||
    (hasMixedCurrencies(entries) && metrics.some(isMonetary) && !groupBy.includes("currency"));
  return needsAdvertiser && !groupBy.includes("advertiser") ? ["advertiser", ...groupBy] : groupBy;
}

function getSortKey({ state: { sort, metrics } }: ReportView, keys: string[]): SortKey {
  const id = sort.replace(/^-/, "");
  if ([...keys, ...metrics].includes(id)) return { id, isDescending: id !== sort };
  const [firstKey] = keys;
  return firstKey && !DIMENSIONS.includes(firstKey)
    ? { id: firstKey, isDescending: false }
    : { id: metrics[0] ?? "impressions", isDescending: true };
}

/** pivotMetric must be one that all rows can add up. */
export function createGroupLayout(view: ReportView, pivotMetric: string): GroupLayout {
  const { state, entries } = view;
  const keys = listKeys(view);
  const sortKey = getSortKey(view, keys);
  const sortsByName = entries.some(
    (entry) => Object.keys(getNamesById(entry, sortKey.id)).length > 0,
  );
  const offset = Number(state.offset) || 0;
  const limit = PAGE_SIZES.find((size) => size === Number(state.limit)) ?? DEFAULT_PAGE_SIZE;
  const fields = {
    group_by: keys,
    metrics: state.metrics,
    order_by: [{ field: sortKey.id, direction: sortKey.isDescending ? "desc" : "asc" }],
    week_start: state.week_start || null,
  };
  const columnKey = keys.at(-1);
  if (state.pivot && columnKey && keys.length > 1) {
    const pivot = { rowKeys: keys.slice(0, -1), columnKey, metric: pivotMetric };
    const pageFields = { ...fields, ...createPivotFields(pivot) };
    return { keys, sortKey, sortsByName: false, offset, limit, fields, pageFields, pivot };
  }
  const pageFields = sortsByName
    ? { ...fields, limit: MAX_PAGE_ROW_COUNT }
    : { ...fields, offset, limit };
  return { keys, sortKey, sortsByName, offset, limit, fields, pageFields };
}

/** Returns the page's rows, and the number of all rows if it is known. */
export function selectPage(
  view: ReportView,
  { sortKey, sortsByName, offset, limit, pivot }: GroupLayout,
  report: Report,
): { rows: Row[]; hasNext: boolean; rowCount?: number } {
  const { rows, truncated } = report;
  const slicePage = (allRows: Row[]) => ({
    rows: allRows.slice(offset, offset + limit),
    hasNext: offset + limit < allRows.length,
    rowCount: allRows.length,
  });
  if (pivot) return slicePage(truncated ? [] : listPivotRows(pivot, report));
  if (!sortsByName)
    return { rows, hasNext: truncated, rowCount: truncated ? undefined : offset + rows.length };
  const sorted = rows
    .map((row) => ({ row, name: formatValue(view, sortKey.id, row[sortKey.id], row) }))
    .sort(
      (left, right) =>
        NAME_COLLATOR.compare(left.name, right.name) * (sortKey.isDescending ? -1 : 1),
    );
  return slicePage(sorted.map(({ row }) => row));
}
