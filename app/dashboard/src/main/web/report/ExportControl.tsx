import { createContext, type ReactNode, useContext, useEffect, useState } from "react";
import { Button, Menu, MenuItem, MenuTrigger, Popover } from "react-aria-components";
import { runReportJob } from "../api/jobs";
import { fetchContent } from "../api/requests";
import type { SortKey } from "../components/DataTable";
import { saveFile } from "../download";
import { type ReportView, useReportView } from "./context";
import { createReportRequest, getRangeStatus } from "./queries";
import { isWholeDays, type TimeRange } from "./ranges";

const FORMAT_LABELS = {
  xlsx: "Spreadsheet (XLSX)",
  csv: "CSV, for programs",
  ndjson: "NDJSON",
  parquet: "Parquet",
};

interface ExportRequest {
  fetchFile: (
    signal: AbortSignal,
    showProgress: (text: string) => void,
  ) => ReturnType<typeof fetchContent>;
  format: string;
  /** The start of the file name. The answer's completeness follows it. */
  baseName: string;
  range: TimeRange;
}

function createFileName({ baseName, range, format }: ExportRequest, headers: Headers): string {
  const status = getRangeStatus(
    String(headers.get("Adrollup-Status")),
    headers.get("Adrollup-Watermark"),
    range,
  );
  return `${baseName}_${status}${headers.has("Adrollup-Data-Loss") ? "_data-loss" : ""}.${format}`;
}

const ExportContext = createContext<(request: ExportRequest) => void>(() => undefined);

/** Runs one export while it is mounted, and shows its progress or failure. */
function RunningExport({ request }: { request: ExportRequest }): ReactNode {
  const [progress, setProgress] = useState("0%");
  const [failure, setFailure] = useState("");
  const [isFinished, setFinished] = useState(false);
  useEffect(() => {
    if (isFinished) return;
    const controller = new AbortController();
    request.fetchFile(controller.signal, setProgress).then(
      ({ content, headers }) => {
        if (controller.signal.aborted) return;
        saveFile(content, createFileName(request, headers));
        setFinished(true);
      },
      (error: Error) => setFailure(error.message),
    );
    return () => controller.abort();
  }, [request, isFinished]);
  if (isFinished) return null;
  return (
    <p className={failure ? "panel error" : "panel"} role={failure ? "alert" : "status"}>
      {failure ? `The export failed: ${failure}` : `Exporting: ${progress}`}{" "}
      <button type="button" onClick={() => setFinished(true)}>
        {failure ? "Dismiss" : "Cancel export"}
      </button>
    </p>
  );
}

/** Keeps exports running and visible while the user opens other views. */
export function ExportProvider({ children }: { children: ReactNode }): ReactNode {
  const [requests, setRequests] = useState<(ExportRequest & { id: number })[]>([]);
  return (
    <ExportContext
      value={(request) => setRequests([...requests, { ...request, id: requests.length }])}
    >
      {children}
      <div className="exports stack">
        {requests.map((request) => (
          <RunningExport key={request.id} request={request} />
        ))}
      </div>
    </ExportContext>
  );
}

function createBaseName({ advertisers, entries, calendar, range }: ReportView): string {
  const subject =
    advertisers.length > 1
      ? `${advertisers.length}-advertisers`
      : (entries[0]?.name?.slice(0, 60) ?? advertisers[0]);
  const bounds = isWholeDays(range)
    ? [range.from.toISODate(), range.to.minus(1).toISODate()]
    : [range.from, range.to].map((time) => time.toFormat("yyyy-LL-dd'T'HHmm"));
  return [subject, ...bounds, calendar.zone.name.replaceAll("/", "-")].join("_");
}

export function EventExportButton({ selection }: { selection: object }): ReactNode {
  const view = useReportView();
  const startExport = useContext(ExportContext);
  const exportEvents = (): void =>
    startExport({
      fetchFile: (signal, showProgress) => {
        showProgress("raw events");
        return fetchContent("/v1/raw/export", { body: selection, signal });
      },
      format: "parquet",
      baseName: `${createBaseName(view)}_events`,
      range: view.range,
    });
  return <Button onPress={exportEvents}>Export as Parquet</Button>;
}

export function ExportMenu({
  fields,
  nameOrder,
}: {
  fields: object;
  nameOrder: SortKey | undefined;
}): ReactNode {
  const view = useReportView();
  const startExport = useContext(ExportContext);
  const exportRows = (format: string): void => {
    const body = createReportRequest(view, {
      ...fields,
      names: view.isCatalogLoaded,
      integers_as_strings: false,
    });
    const parameters = new URLSearchParams({ format, null_missing_dates: "true" });
    if (nameOrder && view.isCatalogLoaded)
      parameters.set("order_by_name", nameOrder.id + (nameOrder.isDescending ? ":desc" : ""));
    startExport({
      fetchFile: (signal, showProgress) =>
        runReportJob(body, signal, showProgress, (path) =>
          fetchContent(`${path}/download?${parameters}`, { signal }),
        ),
      format,
      baseName: createBaseName(view),
      range: view.range,
    });
  };
  return (
    <MenuTrigger>
      <Button className="dropdown">Export all rows</Button>
      <Popover>
        <Menu onAction={(format) => exportRows(String(format))}>
          {Object.entries(FORMAT_LABELS).map(([format, label]) => (
            <MenuItem key={format} id={format}>
              {label}
            </MenuItem>
          ))}
        </Menu>
      </Popover>
    </MenuTrigger>
  );
}
