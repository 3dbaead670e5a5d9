import { type ReactNode, useState } from "react";
import { useApi } from "../api/requests";
import type { EventPage, Row } from "../api/types";
import { DataTable } from "../components/DataTable";
import { RequestStatus } from "../components/RequestStatus";
import { createSelection, useReportView } from "./context";
import { DIMENSIONS, getFieldLabel, METRICS } from "./fields";
import { formatMoney, formatValue } from "./format";

const EVENT_FIELDS = [
  "event_time",
  "event_id",
  "type",
  "cost_micros",
  "revenue_micros",
  ...DIMENSIONS,
  "revision",
];

/** Pages through raw events. The parent remounts it when the selection changes. */
export function EventTable(): ReactNode {
  const view = useReportView();
  const [cursors, setCursors] = useState<string[]>([]);
  const cyclicKeys = {
    hour_of_day: view.state.hour_of_day || null,
    day_of_week: view.state.day_of_week || null,
  };
  const page = useApi<EventPage>("/v1/raw/events", {
    ...createSelection(view),
    ...cyclicKeys,
    cursor: cursors.at(-1),
  });
  const nextCursor = page.data?.next_cursor;
  const columns = EVENT_FIELDS.map((field) => ({
    id: field,
    label: getFieldLabel(field),
    isNumeric: METRICS.includes(field),
    renderCell: (event: Row) =>
      METRICS.includes(field)
        ? formatMoney(String(event[field]), view.entry.currency, 6)
        : formatValue(view, field, event[field]),
  }));
  return (
    <section className="panel">
      <div className="toolbar">
        <h2 className="grow">
          Raw events
          {Object.entries(cyclicKeys).map(
            ([key, value]) => value && ` · ${getFieldLabel(key)}: ${formatValue(view, key, value)}`,
          )}
        </h2>
        <button
          type="button"
          onClick={() => view.updateState({ view: "", hour_of_day: "", day_of_week: "" })}
        >
          Show groups
        </button>
      </div>
      <RequestStatus request={page} />
      {page.data && <DataTable label="Raw events" columns={columns} rows={page.data.events} />}
      <footer className="toolbar">
        <span className="muted grow">
          Page {cursors.length + 1}
          {page.data && `, ${page.data.completeness.status}`}
        </span>
        <button
          type="button"
          disabled={cursors.length === 0}
          onClick={() => setCursors(cursors.slice(0, -1))}
        >
          Previous
        </button>
        <button
          type="button"
          disabled={!nextCursor}
          onClick={() => nextCursor && setCursors([...cursors, nextCursor])}
        >
          Next
        </button>
      </footer>
    </section>
  );
}
