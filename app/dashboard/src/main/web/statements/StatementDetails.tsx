import { useMutation } from "@tanstack/react-query";
import type { ReactNode } from "react";
import { fetchContent, useApi } from "../api/requests";
import type { CatalogEntry } from "../api/types";
import { type Column, DataTable } from "../components/DataTable";
import { RequestStatus } from "../components/RequestStatus";
import { saveFile } from "../download";
import { findName, useCatalogEntries } from "../report/catalog";
import { getFieldLabel } from "../report/fields";
import { formatMetric } from "../report/format";
import { type Period, PeriodLabel } from "./PeriodLabel";

const SUMS = ["impressions", "clicks", "conversions", "cost_micros", "revenue_micros"];
const WARNINGS = {
  cut_off_sites:
    "A site was cut off. Events that it still held appear as adjustments on a later statement.",
  data_loss: "Some events were declared lost, and are not billed.",
  unaudited: "Some events could not be checked against the sites' logs.",
  overlaps: "Another statement bills a part of this period, which this one omits.",
  purged_advertisers: "The events of this advertiser were deleted, and are no longer billed.",
  expired_before: "Some earlier periods have expired, and are no longer adjusted.",
  unadjusted_periods: "Changes to earlier periods may be missing, because events have expired.",
  conflicts: "Some events arrived in differing copies. Only one copy of each is billed.",
};

type StatementRow = Record<string, string | null>;

interface Statement extends Period, Record<string, unknown> {
  rows: StatementRow[];
  adjustments: StatementRow[];
  bounds?: Period[];
}

/** Keeps every number as its source text, because ids and sums can exceed 2^53. */
function parseStatement(text: string): Statement {
  return JSON.parse(text, (_, value: unknown, context?: { source: string }) => {
    if (typeof value !== "number") return value;
    if (!context && !Number.isSafeInteger(value))
      throw new RangeError("This browser cannot read integers above 2^53. Update it.");
    return context?.source ?? String(value);
  });
}

function createColumns(entries: CatalogEntry[]): Column<StatementRow>[] {
  return [
    {
      id: "campaign",
      label: "Campaign",
      renderCell: ({ campaign }) => (
        <span className="text">{findName(entries, "campaign", String(campaign)) ?? campaign}</span>
      ),
    },
    ...SUMS.map((sum) => ({
      id: sum,
      label: getFieldLabel(sum),
      isNumeric: true,
      renderCell: (row: StatementRow) => (
        <span title={`${sum}: ${row[sum]}`}>
          {formatMetric(sum, String(row[sum]), row.currency ?? undefined)}
        </span>
      ),
    })),
  ];
}

export function StatementDetails({
  id,
  advertiser,
  isReplaced,
}: {
  id: string;
  advertiser: string;
  isReplaced: boolean;
}): ReactNode {
  const path = `/v1/statements/${id}?${new URLSearchParams({ advertiser })}`;
  const request = useApi<Statement>(path, undefined, {
    queryFn: async ({ signal }) =>
      parseStatement(await (await fetchContent(path, { signal })).content.text()),
    staleTime: Infinity,
  });
  const download = useMutation({
    mutationFn: () => fetchContent(path, { accept: "text/csv" }),
    networkMode: "always",
  });
  // A callback that is passed to mutate does not run after a change of statement or token.
  const downloadCsv = (): void =>
    download.mutate(undefined, {
      onSuccess: ({ content }) =>
        saveFile(content, `statement_${advertiser}_${id.slice(0, 12)}.csv`),
    });
  const columns = createColumns(useCatalogEntries([advertiser]).flatMap(({ data }) => data ?? []));
  const statement = request.data;
  if (!statement) return <RequestStatus request={request} />;
  const period = statement.bounds?.[0] ?? statement;
  return (
    <section className="panel">
      <div className="toolbar">
        <h2 className="grow">
          <PeriodLabel period={period} />, {period.time_zone}
        </h2>
        <button type="button" onClick={downloadCsv}>
          {download.isPending ? "Downloading…" : "Download CSV"}
        </button>
      </div>
      {download.error && (
        <p className="notice error" role="alert">
          {download.error.message}
        </p>
      )}
      {isReplaced && <p className="notice warning">Another statement has replaced this one.</p>}
      {Object.entries(WARNINGS)
        .filter(([field]) => [statement[field] ?? []].flat().length > 0)
        .map(([field, text]) => (
          <p key={field} className="notice warning">
            {text}
          </p>
        ))}
      <DataTable label="Billed amounts" columns={columns} rows={statement.rows} />
      {statement.adjustments.length > 0 && (
        <>
          <h2>Adjustments of earlier periods</h2>
          <DataTable
            label="Adjustments"
            columns={[
              {
                id: "period",
                label: "Period from",
                renderCell: (row) =>
                  row.period_from && (
                    <PeriodLabel
                      period={{ from: String(row.period_from), time_zone: period.time_zone }}
                    />
                  ),
              },
              ...columns,
            ]}
            rows={statement.adjustments}
          />
        </>
      )}
    </section>
  );
}
