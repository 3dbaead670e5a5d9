import { type ReactNode, useState } from "react";
import Select from "react-select";
import { useApi } from "../api/requests";
import type { Report, Row } from "../api/types";
import { type Column, DataTable } from "../components/DataTable";
import { RequestStatus } from "../components/RequestStatus";
import { createSelection, REFRESH_OPTIONS, type ReportView, useReportView } from "./context";
import { drillIntoRow } from "./drill";
import { ExportControl } from "./ExportControl";
import { DIMENSIONS, GROUP_KEYS, getFieldLabel, METRICS, removeConflictingKeys } from "./fields";
import { formatChange, formatValue } from "./format";
import type { ReportState } from "./state";

const ROW_LIMITS = [25, 100, 1000];

function getSortKey({ sort, groupBy, metrics }: ReportState): { id: string; desc: boolean } {
  const id = sort.replace(/^-/, "");
  if ([...groupBy, ...metrics].includes(id)) return { id, desc: id !== sort };
  const [firstKey] = groupBy;
  return firstKey && !DIMENSIONS.includes(firstKey)
    ? { id: firstKey, desc: false }
    : { id: metrics[0] ?? "impressions", desc: true };
}

function createColumn(view: ReportView, field: string): Column<Row> {
  const isNumeric = METRICS.includes(field);
  const renderCell = (row: Row): ReactNode => {
    const text = formatValue(view, field, row[field]);
    const title = `${field}: ${row[field]}`;
    if (!isNumeric) {
      return (
        <button
          type="button"
          className="link"
          title={title}
          onClick={() => view.updateState(drillIntoRow(view, row))}
        >
          {text}
        </button>
      );
    }
    return (
      <span title={title}>
        {text}
        {row.previous && (
          <small className="change">{formatChange(row[field], row.previous[field])}</small>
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
        aria-label={label}
        isMulti
        isClearable={false}
        options={fields.map(toOption)}
        value={selected.map(toOption)}
        onChange={(options) => onChange(options.map((option) => option.value))}
      />
    </div>
  );
}

export function GroupTable(): ReactNode {
  const view = useReportView();
  const { state, updateState } = view;
  const [limit, setLimit] = useState(ROW_LIMITS[0]);
  const sortKey = getSortKey(state);
  const request = {
    ...createSelection(view),
    group_by: state.groupBy,
    metrics: state.metrics,
    order_by: [{ field: sortKey.id, direction: sortKey.desc ? "desc" : "asc" }],
  };
  const report = useApi<Report>(
    "/v1/query",
    { ...request, limit, compare: state.compare || null },
    REFRESH_OPTIONS,
  );
  return (
    <section className="panel">
      <div className="toolbar">
        <FieldSelect
          label="Group by"
          fields={GROUP_KEYS}
          selected={state.groupBy}
          onChange={(keys) => updateState({ groupBy: removeConflictingKeys(keys) })}
        />
        <FieldSelect
          label="Metrics"
          fields={METRICS}
          selected={state.metrics}
          onChange={(metrics) => updateState({ metrics })}
        />
        <button type="button" onClick={() => updateState({ view: "events" })}>
          Raw events
        </button>
        <ExportControl request={request} />
      </div>
      <RequestStatus request={report} />
      {report.data && (
        <>
          <DataTable
            label="Report"
            rows={report.data.rows}
            sorting={[sortKey]}
            columns={[...state.groupBy, ...state.metrics].map((field) => createColumn(view, field))}
            onSort={([key]) => updateState({ sort: key ? `${key.desc ? "-" : ""}${key.id}` : "" })}
          />
          <footer className="toolbar">
            <span className="muted grow">
              {report.data.truncated ? "The first" : "All"} {report.data.rows.length} rows,{" "}
              {report.data.completeness.status}, in {report.data.stats.elapsed_ms} ms
            </span>
            <select
              aria-label="Row limit"
              value={limit}
              onChange={(event) => setLimit(Number(event.target.value))}
            >
              {ROW_LIMITS.map((count) => (
                <option key={count} value={count}>
                  Show {count}
                </option>
              ))}
            </select>
          </footer>
        </>
      )}
    </section>
  );
}
