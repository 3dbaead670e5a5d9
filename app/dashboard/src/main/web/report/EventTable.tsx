import type { UseQueryResult } from "@tanstack/react-query";
import { type ReactNode, useState } from "react";
import { Button, Dialog, Heading, Modal } from "react-aria-components";
import { fetchJson, useApi } from "../api/requests";
import type { EventPage, Row } from "../api/types";
import { type Column, DataTable } from "../components/DataTable";
import { Pagination } from "../components/Pagination";
import { RequestStatus } from "../components/RequestStatus";
import { navigateTo, useEarlierCursors, useQueryString } from "../navigation";
import { findCurrency } from "./catalog";
import { createSelection, listCyclicFilters, type ReportView, useReportView } from "./context";
import { EventExportButton } from "./ExportControl";
import { AMOUNTS, DIMENSIONS, getFieldLabel, isInMicros, METRICS } from "./fields";
import { formatMoney, formatValue } from "./format";
import { createRefreshOptions } from "./queries";
import { serializeState } from "./state";

interface RevisionPage {
  revisions: { current: Row; superseded: Row[] }[];
  next_cursor: string | null;
}

const REVISIONS_PATH = "/v1/raw/revisions";

function listBodyFields(): string[] {
  return [
    ...AMOUNTS,
    ...DIMENSIONS.filter((name) => !["advertiser", "type", "currency"].includes(name)),
  ];
}

function selectEvents(view: ReportView): object {
  return { ...createSelection(view), ...Object.fromEntries(listCyclicFilters(view)) };
}

/** Returns the URL's page of events. The first page has no cursor. */
function usePagePosition(): { cursor: string | undefined; pageNumber: number } {
  const parameters = new URLSearchParams(useQueryString());
  return {
    cursor: parameters.get("cursor") ?? undefined,
    pageNumber: Number(parameters.get("event_page")) || 1,
  };
}

export function useEventPage(view: ReportView, enabled: boolean): UseQueryResult<EventPage> {
  const body = { ...selectEvents(view), cursor: usePagePosition().cursor };
  return useApi<EventPage>("/v1/raw/events", enabled ? body : undefined, {
    ...createRefreshOptions<EventPage>(view.range),
    enabled,
  });
}

function createColumn(view: ReportView, field: string): Column<Row> {
  const isNumeric = METRICS.includes(field);
  return {
    id: field,
    label: getFieldLabel(field),
    isNumeric,
    renderCell: (event) =>
      isInMicros(field) ? (
        formatMoney(String(event[field]), findCurrency(view.entries, event), 6)
      ) : (
        <span className="text">{formatValue(view, field, event[field], event)}</span>
      ),
  };
}

/** Returns the bodies of the one identity that request selects. Each page repeats the current one. */
async function fetchBodies(request: object, signal: AbortSignal): Promise<Row[]> {
  const bodiesByJson = new Map<string, Row>();
  let cursor: string | undefined;
  do {
    const page: RevisionPage = await fetchJson(REVISIONS_PATH, {
      body: { ...request, cursor },
      signal,
    });
    for (const { current, superseded } of page.revisions) {
      for (const body of [current, ...superseded]) bodiesByJson.set(JSON.stringify(body), body);
    }
    cursor = page.next_cursor ?? undefined;
  } while (cursor !== undefined);
  return [...bodiesByJson.values()];
}

function RevisionTable({ event }: { event: Row }): ReactNode {
  const view = useReportView();
  const { advertiser, type, event_time, event_id } = event;
  const timeMs = Date.parse(String(event_time));
  const request = {
    advertiser,
    from: timeMs,
    to: timeMs + 1,
    identities: [{ advertiser, type, event_time, event_id }],
    integers_as_strings: true,
  };
  const history = useApi<Row[]>(REVISIONS_PATH, request, {
    queryFn: ({ signal }) => fetchBodies(request, signal),
  });
  const bodies = history.data;
  return (
    <>
      <p className="muted">
        Reports count the first row, unless it is void. Any others are earlier revisions or
        differing copies.
      </p>
      <DataTable
        label="Revisions"
        columns={["revision", "void", "reason", "saved_at", ...listBodyFields()].map((field) =>
          createColumn(view, field),
        )}
        rows={bodies?.length === 0 ? [event] : bodies}
      />
      <RequestStatus request={history} />
    </>
  );
}

/** Pages through raw events. onReplace applies a change that replaces the table. */
export function EventTable({
  page,
  onReplace,
}: {
  page: UseQueryResult<EventPage>;
  onReplace: ReportView["updateState"];
}): ReactNode {
  const view = useReportView();
  const { cursor, pageNumber } = usePagePosition();
  const earlierCursors = useEarlierCursors();
  const [openEvent, setOpenEvent] = useState<Row | null>(null);
  const nextCursor = page.data?.next_cursor;
  const openPage = (newPageNumber: number, cursors: string[]): void => {
    const parameters = serializeState(view.state);
    const newCursor = cursors.at(-1);
    if (newCursor) {
      parameters.set("cursor", newCursor);
      parameters.set("event_page", String(newPageNumber));
    }
    navigateTo(parameters, cursors.slice(0, -1));
  };
  const columns: Column<Row>[] = [
    createColumn(view, "event_time"),
    {
      ...createColumn(view, "event_id"),
      renderCell: (event) => (
        <button
          type="button"
          className="link"
          title="Show revisions"
          onClick={() => setOpenEvent(event)}
        >
          {event.event_id}
        </button>
      ),
    },
    ...[
      ...(view.advertisers.length > 1 ? ["advertiser"] : []),
      "type",
      ...listBodyFields(),
      "revision",
    ].map((field) => createColumn(view, field)),
  ];
  return (
    <>
      <div className="toolbar">
        <h2 className="grow">Raw events</h2>
        <EventExportButton selection={selectEvents(view)} />
        <button
          type="button"
          onClick={() => onReplace({ view: "", hour_of_day: "", day_of_week: "" })}
        >
          Show groups
        </button>
      </div>
      <DataTable label="Raw events" columns={columns} rows={page.data?.events} />
      <RequestStatus request={page} />
      <footer className="toolbar">
        <span className="muted grow">Page {pageNumber}</span>
        <Pagination
          onPrevious={cursor ? () => openPage(pageNumber - 1, earlierCursors) : undefined}
          onNext={
            nextCursor
              ? () => openPage(pageNumber + 1, [...earlierCursors, cursor ?? [], nextCursor].flat())
              : undefined
          }
        />
      </footer>
      {openEvent && (
        <Modal isOpen isDismissable onOpenChange={() => setOpenEvent(null)}>
          <Dialog className="panel">
            <div className="toolbar">
              <Heading slot="title" className="grow">
                Revisions of {openEvent.event_id}
              </Heading>
              <Button slot="close">Close</Button>
            </div>
            <RevisionTable event={openEvent} />
          </Dialog>
        </Modal>
      )}
    </>
  );
}
