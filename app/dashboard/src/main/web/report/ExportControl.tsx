import { type ReactNode, useRef, useState } from "react";
import { ApiError, fetchJson, getRetryDelayMs, isRetryable, sendRequest } from "../api/requests";
import type { ReportJob } from "../api/types";

const POLL_INTERVAL_MS = 500;
const FORMAT_LABELS = { csv: "CSV", ndjson: "NDJSON", parquet: "Parquet" };
// Spreadsheets read a CSV file as UTF-8 only if it starts with this character.
const BYTE_ORDER_MARK = "\ufeff";

async function waitFor(delayMs: number, signal: AbortSignal): Promise<void> {
  await new Promise((resolve) => setTimeout(resolve, delayMs));
  signal.throwIfAborted();
}

/** Saves the rows under a name that states their completeness. */
async function saveDownload(response: Response, format: string): Promise<void> {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(
    new Blob([format === "csv" ? BYTE_ORDER_MARK : "", await response.blob()]),
  );
  link.download = `report-${response.headers.get("Adrollup-Status")}.${format}`;
  link.click();
  URL.revokeObjectURL(link.href);
}

/** Runs body as an asynchronous report, which has no limit on its duration or row count in practice. */
async function exportReport(
  body: object,
  format: string,
  signal: AbortSignal,
  showProgress: (text: string) => void,
): Promise<void> {
  let path: string | undefined;
  try {
    for (;;) {
      try {
        const job: ReportJob = await fetchJson(path ?? "/v1/reports", path ? { signal } : { body });
        path = `/v1/reports/${job.id}`;
        if (job.state === "succeeded")
          return await saveDownload(
            await sendRequest(`${path}/download?format=${format}`, { signal }),
            format,
          );
        if (job.state === "failed" || job.state === "cancelled")
          throw new Error(job.error?.detail ?? "The export was cancelled.");
        showProgress(`Exporting: ${Math.round(job.progress * 100)}%`);
        await waitFor(POLL_INTERVAL_MS, signal);
      } catch (error) {
        if (
          !isRetryable(error) &&
          !(error instanceof ApiError && error.code === "report_not_ready")
        )
          throw error;
        showProgress("The service is busy. The export will be retried.");
        await waitFor(getRetryDelayMs(error), signal);
      }
    }
  } finally {
    // A report that cannot be deleted now expires by itself.
    if (path) await sendRequest(path, { method: "DELETE" }).catch(() => undefined);
  }
}

export function ExportControl({ request }: { request: object }): ReactNode {
  const [progress, setProgress] = useState("");
  const [failure, setFailure] = useState("");
  const controller = useRef<AbortController>(null);
  const startExport = (format: string): void => {
    controller.current = new AbortController();
    const { signal } = controller.current;
    setFailure("");
    setProgress("Exporting");
    exportReport({ ...request, integers_as_strings: false }, format, signal, setProgress)
      .catch((error: Error) => setFailure(signal.aborted ? "" : error.message))
      .finally(() => setProgress(""));
  };
  if (progress) {
    return (
      <span role="status">
        {progress}{" "}
        <button type="button" onClick={() => controller.current?.abort()}>
          Cancel
        </button>
      </span>
    );
  }
  return (
    <>
      <select aria-label="Export" value="" onChange={(event) => startExport(event.target.value)}>
        <option value="" disabled>
          Export all rows
        </option>
        {Object.entries(FORMAT_LABELS).map(([format, label]) => (
          <option key={format} value={format}>
            {label}
          </option>
        ))}
      </select>
      {failure && (
        <span className="notice error" role="alert">
          {failure}
        </span>
      )}
    </>
  );
}
