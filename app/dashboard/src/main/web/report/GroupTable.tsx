import type { ReactNode } from "react";
import Select from "react-select";
import { fetchJson, useApi } from "../api/requests";
import type { Answer, Row } from "../api/types";
import { type Column, DataTable } from "../components/DataTable";
import { Pagination } from "../components/Pagination";
import { OptionSelect, SEARCH_SELECT_PROPERTIES } from "../components/selects";
import { getServerTime } from "./calendar";
import { isNameShared } from "./catalog";
import { createSelection, type ReportView, useReportView } from "./context";
import { drillIntoRow } from "./drill";
import { ExportMenu } from "./ExportControl";
import { GROUP_KEYS, getFieldLabel, METRICS, removeConflictingKeys } from "./fields";
import { formatChange, formatValue } from "./format";
import { type GroupLayout, PAGE_SIZES, selectPage } from "./groups";
import { PivotTable } from "./PivotTable";
import { createReportRequest, MAX_PAGE_ROW_COUNT, type ReportQuery } from "./queries";
import { ReportStatus } from "./ReportStatus";

const WEEKDAYS = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];

interface Properties {
  layout: GroupLayout;
  query: ReportQuery;
  /** Applies a change that replaces the table. */
  onReplace: ReportView["updateState"];
}

function createColumn(
  view: ReportView,
  field: string,
  onReplace: Properties["onReplace"],
): Column<Row> {
  const isNumeric = METRICS.includes(field);
  const renderCell = (row: Row): ReactNode => {
    const text = formatValue(view, field, row[field], row);
    const title = `${field}: ${row[field]}`;
    if (!isNumeric) {
      return (
        <button
          type="button"
          className="link"
          title={title}
          // The second click of a double click would land on the next level's table.
          onClick={({ detail }) => detail < 2 && onReplace(drillIntoRow(view, row))}
        >
          {text}
          {isNameShared(view.entries, field, text) && ` (${row[field]})`}
        </button>
      );
    }
    return (
      <span title={title}>
        {text}
        {row.previous && (
          <small className="change">
            {formatChange(row[field], row.previous[field])} from{" "}
            {formatValue(view, field, row.previous[field], row)}
          </small>
        )}
      </span>
    );
  };
  return { id: field, label: getFieldLabel(field), isNumeric, renderCell };
}

function FieldSelect({
  label,
  fields,
  selected,
  onChange,
}: {
  label: string;
  fields: string[];
  selected: string[];
  onChange: (fields: string[]) => void;
}): ReactNode {
  const toOption = (value: string) => ({ value, label: getFieldLabel(value) });
  return (
    <div className="field grow">
      {label}
      <Select
        {...SEARCH_SELECT_PROPERTIES}
        aria-label={label}
        isMulti
        options={fields.map(toOption)}
        value={selected.map(toOption)}
        onChange={(options) => onChange(options.map((option) => option.value))}
      />
    </div>
  );
}

/** Counts all rows on request, because that makes the server merge every group. */
function RowCountButton({
  fields,
  tableUpdatedAt,
}: {
  fields: object;
  tableUpdatedAt: number;
}): ReactNode {
  const view = useReportView();
  const countFields = { ...fields, limit: 1, row_count: true };
  const count = useApi<Answer & { row_count: string | number }>(
    "/v1/query",
    { ...createSelection(view), ...countFields, compare: view.state.compare },
    {
      enabled: false,
      queryFn: ({ signal }) =>
        fetchJson("/v1/query", { body: createReportRequest(view, countFields), signal }),
    },
  );
  const describeCount = (): string => {
    if (!count.data) return "Count all rows";
    const note = count.data.completeness.status === "partial" ? " (partial)" : "";
    const rows = `${Number(count.data.row_count).toLocaleString()} rows${note}`;
    if (count.dataUpdatedAt >= tableUpdatedAt) return `Counted ${rows}`;
    const time = getServerTime(view.calendar, count.dataUpdatedAt).toFormat("d LLL HH:mm:ss");
    return `Count again: ${rows} on ${time}`;
  };
  return (
    <button type="button" className="link" onClick={() => count.refetch()}>
      {count.isFetching ? "Counting…" : (count.error?.message ?? describeCount())}
    </button>
  );
}

export function GroupTable({ layout, query, onReplace }: Properties): ReactNode {
  const view = useReportView();
  const { state, updateState } = view;
  const { offset, limit } = layout;
  const report = query.request.data;
  const isUnsortable = layout.sortsByName && report?.truncated;
  const page = report && !isUnsortable ? selectPage(view, layout, report) : undefined;
  const openPage = (newOffset: number): void =>
    updateState({ offset: newOffset > 0 ? String(newOffset) : "" });
  return (
    <>
      <div className="toolbar">
        <FieldSelect
          label="Group by"
          fields={GROUP_KEYS}
          selected={state.groupBy}
          onChange={(keys) => updateState({ groupBy: removeConflictingKeys(keys) })}
        />
        {state.groupBy.includes("week") && (
          <OptionSelect
            label="Week starts on"
            options={WEEKDAYS.map((day) => [day, getFieldLabel(day)])}
            value={state.week_start || "monday"}
            onChange={(day) => updateState({ week_start: day })}
          />
        )}
        <FieldSelect
          label="Metrics"
          fields={METRICS}
          selected={state.metrics}
          onChange={(metrics) => metrics.length > 0 && updateState({ metrics })}
        />
        {layout.keys.length > 1 && (
          <label className="checkbox">
            <input
              type="checkbox"
              checked={state.pivot !== ""}
              onChange={(event) => updateState({ pivot: event.target.checked ? "true" : "" })}
            />
            Pivot
          </label>
        )}
        <button type="button" onClick={() => onReplace({ view: "events" })}>
          Raw events
        </button>
        <ExportMenu
          fields={layout.fields}
          nameOrder={layout.sortsByName ? layout.sortKey : undefined}
        />
      </div>
      {layout.pivot ? (
        report && page && <PivotTable layout={layout.pivot} report={report} rows={page.rows} />
      ) : (
        <DataTable
          label="Report"
          rows={page?.rows}
          sortKey={layout.sortKey}
          columns={[...layout.keys, ...state.metrics].map((field) =>
            createColumn(view, field, onReplace),
          )}
          onSort={({ id, isDescending }) => updateState({ sort: isDescending ? `-${id}` : id })}
        />
      )}
      <ReportStatus query={query} />
      {isUnsortable && (
        <p className="notice warning" role="alert">
          At most {MAX_PAGE_ROW_COUNT.toLocaleString()} rows can be sorted by name. Add a filter, or
          sort by another column.
        </p>
      )}
      <footer className="toolbar">
        <span className="muted grow">
          {page && page.rows.length > 0 && (
            <>
              Rows {(offset + 1).toLocaleString()}–{(offset + page.rows.length).toLocaleString()}{" "}
              {page.rowCount ? (
                `of ${page.rowCount.toLocaleString()}`
              ) : (
                <RowCountButton
                  fields={layout.fields}
                  tableUpdatedAt={query.request.dataUpdatedAt}
                />
              )}
            </>
          )}
        </span>
        <OptionSelect
          label="Rows per page"
          options={PAGE_SIZES.map((size) => [String(size), size.toLocaleString()])}
          value={String(limit)}
          onChange={(size) => updateState({ limit: size })}
        />
        <Pagination
          onPrevious={offset > 0 ? () => openPage(offset - limit) : undefined}
          onNext={page?.hasNext ? () => openPage(offset + limit) : undefined}
        />
      </footer>
    </>
  );
}
