import type { ReactNode } from "react";
import { useIsStale } from "../api/freshness";
import { useApi } from "../api/requests";
import { type Column, DataTable } from "../components/DataTable";
import { RequestStatus } from "../components/RequestStatus";
import {
  type ClusterNode,
  isMirrored,
  type SiteSummary,
  summarizeSites,
  summarizeZones,
  type ZoneSummary,
} from "./status";

const REFRESH_INTERVAL_MS = 3000;
const MAX_AGE_MS = 15_000;

function formatDuration(durationMs: number | null | undefined): string {
  if (typeof durationMs !== "number" || !Number.isFinite(durationMs)) return "–";
  const seconds = Math.max(0, durationMs / 1000);
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(0)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

function renderState(state: string, isHealthy: boolean, detail?: string | null): ReactNode {
  return (
    <span className="detail">
      <span className={`badge ${isHealthy ? "success" : "error"}`}>{state}</span> {detail}
    </span>
  );
}

function describeBuffer({ bufferMs = 0, hasStatus }: SiteSummary): string {
  if (hasStatus) return bufferMs > 0 ? formatDuration(bufferMs) : "none";
  return bufferMs > 0 ? `about ${formatDuration(bufferMs)}` : "unknown";
}

function renderSiteState({ progress, refusalCode, isReachable, bufferMs }: SiteSummary): ReactNode {
  if (!isReachable) {
    const isExpired = Number.isFinite(bufferMs) && Number(bufferMs) <= 0;
    return renderState(
      "unreachable",
      false,
      isExpired ? "Past max_outage: it may be refusing writes." : null,
    );
  }
  if (refusalCode) return renderState("refusing writes", false, refusalCode);
  return progress && !progress.hold_reason
    ? renderState("mirroring", true)
    : renderState("held", false, progress?.hold_reason);
}

function renderNodeState({ name, status, error }: ClusterNode, nodes: ClusterNode[]): ReactNode {
  if (!status) {
    return (
      <span title={error ?? undefined}>
        {isMirrored(nodes, name)
          ? renderState("slow", false, "It answers the mirror, but its status timed out.")
          : renderState("unreachable", false)}
      </span>
    );
  }
  return renderState(
    status.ready ? "ready" : "not ready",
    status.ready,
    status.not_ready_reasons.join("; "),
  );
}

const SITE_COLUMNS: Column<SiteSummary>[] = [
  { id: "site", label: "Site", renderCell: ({ site }) => site },
  { id: "state", label: "State", renderCell: renderSiteState },
  {
    id: "lag",
    label: "Lag",
    isNumeric: true,
    renderCell: ({ progress }) => formatDuration(progress?.lagMs),
  },
  {
    id: "backlog",
    label: "Backlog (batches)",
    isNumeric: true,
    renderCell: ({ progress, isReachable }) =>
      isReachable && progress ? progress.backlog_batch_count.toLocaleString() : "unknown",
  },
  {
    id: "catch_up",
    label: "Caught up in",
    isNumeric: true,
    renderCell: ({ progress }) => formatDuration(progress?.catch_up_eta_ms),
  },
  {
    id: "buffer",
    label: "Buffer left",
    isNumeric: true,
    renderCell: describeBuffer,
  },
];

function renderZoneState({ nodeCount, answeringCount, readyCount }: ZoneSummary): ReactNode {
  if (answeringCount === 0) return renderState("unreachable", false);
  return readyCount === nodeCount ? renderState("ready", true) : renderState("degraded", false);
}

const ZONE_COLUMNS: Column<ZoneSummary>[] = [
  { id: "zone", label: "Zone", renderCell: ({ zone }) => zone },
  { id: "state", label: "State", renderCell: renderZoneState },
  {
    id: "ready",
    label: "Ready nodes",
    isNumeric: true,
    renderCell: ({ readyCount, nodeCount }) => `${readyCount} of ${nodeCount}`,
  },
];

const createNodeColumns = (nodes: ClusterNode[]): Column<ClusterNode>[] => [
  { id: "name", label: "Node", renderCell: ({ name }) => name },
  { id: "state", label: "State", renderCell: (node) => renderNodeState(node, nodes) },
  {
    id: "role",
    label: "Role",
    renderCell: ({ site, shard, zone }) =>
      site ? `Log of ${site}` : `Replica of shard ${shard}${zone ? ` in ${zone}` : ""}`,
  },
  {
    id: "events",
    label: "Stored events",
    isNumeric: true,
    renderCell: ({ status }) => status?.sections.replica?.store?.event_count.toLocaleString(),
  },
  {
    id: "disk",
    label: "Free disk",
    isNumeric: true,
    renderCell: ({ status }) => status && `${(status.disk_usable_bytes / 1e9).toFixed(1)} GB`,
  },
];

export function OperationsPage(): ReactNode {
  const cluster = useApi<{ nodes: ClusterNode[]; max_outage_ms: number }>(
    "/v1/cluster/status",
    undefined,
    { refetchInterval: REFRESH_INTERVAL_MS },
  );
  const isStale = useIsStale([cluster], MAX_AGE_MS);
  const zones = summarizeZones(cluster.data?.nodes ?? []);
  return (
    <>
      {cluster.data && (
        <p
          role="status"
          aria-label="Freshness"
          className={isStale ? "notice completeness warning" : "muted"}
        >
          {isStale && <strong>Stale</strong>} Status as of{" "}
          {new Date(cluster.dataUpdatedAt).toUTCString()}.
        </p>
      )}
      <RequestStatus request={cluster} />
      {cluster.data && (
        <div className={isStale ? "stack stale" : "stack"}>
          <section className="panel">
            <h2>Sites</h2>
            <DataTable
              label="Sites"
              columns={SITE_COLUMNS}
              rows={summarizeSites(cluster.data.nodes, cluster.data.max_outage_ms)}
            />
            <p className="muted">
              The buffer is the time until max_outage stops writes; a full disk stops them sooner.
              For an unreachable site it is estimated from the last release.
            </p>
          </section>
          {zones.length > 0 && (
            <section className="panel">
              <h2>Zones</h2>
              <DataTable label="Zones" columns={ZONE_COLUMNS} rows={zones} />
            </section>
          )}
          <section className="panel">
            <h2>Nodes</h2>
            <DataTable
              label="Nodes"
              columns={createNodeColumns(cluster.data.nodes)}
              rows={cluster.data.nodes}
            />
          </section>
        </div>
      )}
    </>
  );
}
