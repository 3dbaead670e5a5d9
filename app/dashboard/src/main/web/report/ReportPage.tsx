import type { UseQueryResult } from "@tanstack/react-query";
import type { ReactNode } from "react";
import { ApiError, useApi } from "../api/requests";
import type { Session } from "../api/session";
import type { Schema } from "../api/types";
import { RequestStatus } from "../components/RequestStatus";
import { navigateTo, useQueryString } from "../navigation";
import { AdvertiserSelect } from "./AdvertiserSelect";
import { useCalendar } from "./calendar";
import { restrictCurrencies, useAdvertisers, useCatalogEntries } from "./catalog";
import { findPreviousStart } from "./comparison";
import { ReportContext, type ReportView } from "./context";
import { selectSchema } from "./fields";
import { RangeControls, ZoneSelect } from "./RangeControls";
import { ReportBody } from "./ReportBody";
import { PRESETS, resolveRange, serializeRange } from "./ranges";
import { parseState, type ReportState, serializeState } from "./state";

function isUnavailable(request: UseQueryResult<unknown>): boolean {
  return !request.data && (request.failureCount > 0 || request.errorUpdateCount > 0);
}

/** The report then fails with the same error. */
function isForbidden({ error }: UseQueryResult<unknown>): boolean {
  return error instanceof ApiError && error.status === 403;
}

/** Gives the entries of view the currencies of its range, and of the one that it is compared with. */
function selectCurrencies(view: ReportView): ReportView {
  const from = view.state.compare ? findPreviousStart(view.range) : view.range.from;
  const entries = view.entries.map((entry) => restrictCurrencies(entry, { ...view.range, from }));
  return { ...view, entries };
}

export function ReportPage({ session }: { session: Session }): ReactNode {
  const schemaRequest = useApi<Schema>("/v1/schema");
  selectSchema(schemaRequest.data);
  const isSchemaSettled = schemaRequest.data !== undefined || isUnavailable(schemaRequest);
  const state = parseState(useQueryString());
  const { catalog, namesById, advertisers } = useAdvertisers(session, state.advertiser);
  const entryRequests = useCatalogEntries(advertisers);
  const entries = advertisers.map(
    (id, index) =>
      entryRequests[index]?.data ?? { id, campaigns: {}, ad_groups: {}, creatives: {} },
  );
  const unavailableRequests = entryRequests.filter(isUnavailable);
  const isCatalogSettled = entryRequests.every((request) => request.data || isUnavailable(request));
  const zoneName = state.zone || entryRequests[0]?.data?.time_zone || "UTC";
  const calendarRequest = useCalendar(zoneName, isCatalogSettled);
  const calendar = calendarRequest.data;
  const updateState = (changes: Partial<ReportState>): void =>
    navigateTo(
      serializeState({ ...state, advertiser: advertisers.join(" "), offset: "", ...changes }),
    );
  const view =
    advertisers.length > 0 && isCatalogSettled && isSchemaSettled && calendar
      ? selectCurrencies({
          state,
          advertisers,
          entries,
          isCatalogLoaded: unavailableRequests.length === 0,
          calendar,
          range: resolveRange(state.range, calendar.zone, calendar.today),
          updateState,
        })
      : null;
  // A link may state whole days as instants. As dates, they stay the same days in another zone.
  const range =
    view && state.range && !PRESETS.has(state.range) ? serializeRange(view.range) : state.range;
  const selectAdvertisers = (ids: string[]): void =>
    updateState({
      advertiser: ids.join(" "),
      range,
      ...(ids[0] === advertisers[0] ? {} : { filters: [], zone: "" }),
    });
  return (
    <ReportContext value={view}>
      <div className="toolbar">
        <AdvertiserSelect
          namesById={namesById}
          selected={advertisers}
          onChange={selectAdvertisers}
        />
        <ZoneSelect zoneName={zoneName} onChange={(zone) => updateState({ zone, range })} />
        {view && <RangeControls />}
      </div>
      {!unavailableRequests.every(isForbidden) && (
        <p className="notice warning" role="status">
          The catalog is unavailable. Until it loads, the report shows ids, amounts without a
          currency, and dates in {zoneName}.{" "}
          <button
            type="button"
            className="link"
            onClick={() => Promise.all(unavailableRequests.map((request) => request.refetch()))}
          >
            Load the catalog
          </button>
        </p>
      )}
      {view && isUnavailable(schemaRequest) && !isForbidden(schemaRequest) && (
        <p className="notice warning" role="status">
          The schema is unavailable. Until it loads, the report has only built-in fields.
        </p>
      )}
      {/* Without a refresh of the calendar, Today would keep its date after midnight. */}
      {(!view || calendarRequest.error) && (
        <RequestStatus request={advertisers.length > 0 ? calendarRequest : catalog} />
      )}
      {view && <ReportBody />}
      {advertisers.length === 0 && (
        <p className="muted">Enter an advertiser's id to see its reports.</p>
      )}
    </ReportContext>
  );
}
