/** The fields of `GET /v1/cluster/status` that the page reads. */

interface GroupProgress {
  site: string;
  watermark_ms: number | null;
  backlog_batch_count: number;
  catch_up_eta_ms: number | null;
  hold_reason: string | null;
}

export interface ClusterNode {
  name: string;
  site: string | null;
  shard: number | null;
  error: string | null;
  status: {
    time_ms: number;
    ready: boolean;
    not_ready_reasons: string[];
    disk_usable_bytes: number;
    sections: {
      log?: { refusal_code: string | null; outage_deadline_ms: number | null };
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
  /** Whether a node of the site answered. Otherwise its backlog and any extension are unknown. */
  isReachable: boolean;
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

/** A site that cannot be asked is assumed to have buffered since its watermark. */
export function summarizeSites(nodes: ClusterNode[], maxOutageMs: number): SiteSummary[] {
  return [...new Set(nodes.flatMap((node) => node.site ?? []))].map((site) => {
    const statuses = nodes
      .filter((node) => node.site === site)
      .flatMap((node) => node.status ?? []);
    const progress = findProgress(nodes, site);
    const remainingTimesMs = statuses.map(
      ({ sections, time_ms }) =>
        (sections.log?.outage_deadline_ms ?? time_ms + maxOutageMs) - time_ms,
    );
    return {
      site,
      progress,
      isReachable: statuses.length > 0,
      bufferMs:
        statuses.length > 0
          ? Math.min(...remainingTimesMs)
          : progress && maxOutageMs - progress.lagMs,
      refusalCode: statuses.flatMap(({ sections }) => sections.log?.refusal_code ?? [])[0],
    };
  });
}
