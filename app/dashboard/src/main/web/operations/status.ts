/** The fields of `GET /v1/cluster/status` that the page reads. */

interface GroupProgress {
  site: string;
  watermark_ms: number | null;
  backlog_batch_count: number;
  catch_up_eta_ms: number | null;
  hold_reason: string | null;
}

interface LogStatus {
  refusal_code: string | null;
  outage_deadline_ms: number | null;
  peers: { reachable: boolean }[];
}

interface MirrorContact {
  group: string;
  site: string;
  answering_nodes: string[];
  earliest_outage_deadline_ms: number | null;
}

export interface ClusterNode {
  name: string;
  site: string | null;
  shard: number | null;
  zone: string | null;
  error: string | null;
  status: {
    time_ms: number;
    ready: boolean;
    not_ready_reasons: string[];
    disk_usable_bytes: number;
    sections: {
      log?: LogStatus;
      mirror?: { contacts?: MirrorContact[] };
      replica?: { groups: GroupProgress[]; store: { event_count: number } | null };
    };
  } | null;
}

export interface SiteSummary {
  site: string;
  /** That of the slowest shard's freshest replica, which is what a report would state. */
  progress?: GroupProgress & { lagMs: number };
  /** The time until the site refuses writes. */
  bufferMs?: number;
  refusalCode?: string;
  /** Whether a node of the site sent its status. Otherwise bufferMs is an estimate. */
  hasStatus: boolean;
  /** Whether a node of the site answers at all. Otherwise its backlog is unknown. */
  isReachable: boolean;
}

function listContacts(nodes: ClusterNode[]): (MirrorContact & { timeMs: number })[] {
  return nodes.flatMap(
    ({ status }) =>
      status?.sections.mirror?.contacts?.map((contact) => ({
        ...contact,
        timeMs: status.time_ms,
      })) ?? [],
  );
}

/** Returns whether a site node answers a mirror, whose timeout exceeds that of the status. */
export function isMirrored(nodes: ClusterNode[], nodeName: string): boolean {
  return listContacts(nodes).some((contact) => contact.answering_nodes.includes(nodeName));
}

/** Each mirror knows a lower bound for a group, and the site's first group to expire counts. */
function estimateBufferMs(nodes: ClusterNode[], site: string): number | undefined {
  const contacts = listContacts(nodes).filter((contact) => contact.site === site);
  const bufferMs = Math.min(
    ...[...new Set(contacts.map(({ group }) => group))].map((group) =>
      Math.max(
        ...contacts
          .filter((contact) => contact.group === group)
          .map((contact) => (contact.earliest_outage_deadline_ms ?? -Infinity) - contact.timeMs),
      ),
    ),
  );
  return Number.isFinite(bufferMs) ? bufferMs : undefined;
}

/** A node reports no_quorum itself only when it has a batch to send. */
function findRefusalCode(log: LogStatus | undefined): string | undefined {
  if (!log) return undefined;
  return log.refusal_code ?? (log.peers.some((peer) => peer.reachable) ? undefined : "no_quorum");
}

function findProgress(nodes: ClusterNode[], site: string): SiteSummary["progress"] {
  const shards = [...new Set(nodes.map((node) => node.shard))];
  return shards
    .flatMap((shard) =>
      nodes
        .filter((node) => node.shard === shard)
        .flatMap(({ status }) =>
          (status?.sections.replica?.groups ?? [])
            .filter((group) => group.site === site)
            .map((group) => ({
              ...group,
              lagMs: (status?.time_ms ?? 0) - (group.watermark_ms ?? -Infinity),
            }))
            .sort((left, right) => right.lagMs - left.lagMs)
            .slice(0, 1),
        )
        .sort((left, right) => left.lagMs - right.lagMs)
        .slice(0, 1),
    )
    .sort((left, right) => right.lagMs - left.lagMs)[0];
}

export function summarizeSites(nodes: ClusterNode[], maxOutageMs: number): SiteSummary[] {
  return [...new Set(nodes.flatMap((node) => node.site ?? []))].map((site) => {
    const siteNodes = nodes.filter((node) => node.site === site);
    const statuses = siteNodes.flatMap((node) => node.status ?? []);
    const hasStatus = statuses.length > 0;
    const refusalCodes = statuses.flatMap(({ sections }) => findRefusalCode(sections.log) ?? []);
    const refusesAllWrites =
      refusalCodes.filter((code) => code !== "log_overloaded").length === statuses.length;
    const remainingTimesMs = statuses.map(
      ({ sections, time_ms }) =>
        (sections.log?.outage_deadline_ms ?? time_ms + maxOutageMs) - time_ms,
    );
    const reportedBufferMs = refusesAllWrites ? 0 : Math.min(...remainingTimesMs);
    return {
      site,
      progress: findProgress(nodes, site),
      hasStatus,
      isReachable: hasStatus || siteNodes.some(({ name }) => isMirrored(nodes, name)),
      bufferMs: hasStatus ? reportedBufferMs : estimateBufferMs(nodes, site),
      refusalCode: refusalCodes[0],
    };
  });
}

export interface ZoneSummary {
  zone: string;
  nodeCount: number;
  answeringCount: number;
  readyCount: number;
}

export function summarizeZones(nodes: ClusterNode[]): ZoneSummary[] {
  return [...new Set(nodes.flatMap((node) => node.zone ?? []))].map((zone) => {
    const zoneNodes = nodes.filter((node) => node.zone === zone);
    return {
      zone,
      nodeCount: zoneNodes.length,
      answeringCount: zoneNodes.filter(({ status }) => status).length,
      readyCount: zoneNodes.filter(({ status }) => status?.ready).length,
    };
  });
}
