/** Response documents. Requests set `integers_as_strings`, so ids and sums are decimal strings. */

export type Value = string | number | boolean | null;
export type Fields = Record<string, Value | undefined>;
export type Row = Fields & { previous?: Fields };

export interface Completeness {
  status: "complete" | "current" | "partial";
  watermark: string | null;
  closed_before: string | null;
  sites: { site: string; watermark: string | null; delayed: boolean }[];
  data_loss?: { site: string; reason: string }[];
}

export interface Answer {
  completeness: Completeness;
  /** Set by the dashboard if the query was too slow and ran as an asynchronous report. */
  isAsynchronous?: boolean;
}

export interface Report extends Answer {
  rows: Row[];
  subtotals?: Row[];
  totals?: Row;
  comparison?: {
    from: string;
    to: string;
    shift: { unit: string; amount: number | string };
    unmatched: { from: string; to: string }[];
  };
  declared_after_start?: { field: string; declared_at: string }[];
  truncated: boolean;
  stats: { elapsed_ms: number };
}

export interface EventPage extends Answer {
  events: Row[];
  next_cursor: string | null;
}

export interface ReportJob {
  id: string;
  state: "queued" | "running" | "succeeded" | "failed" | "cancelled";
  progress: number;
  error?: { detail: string };
}

export interface Schema {
  event_types: Record<string, { metric: string }>;
  amounts: Record<string, { money: boolean }>;
  metrics: Record<string, string | { formula: string }>;
  declarations: { name: string; kind: string; state: string }[];
}

export interface CatalogEntry {
  id: string;
  name?: string;
  currency?: string;
  /** Oldest first. */
  former_currencies?: { currency: string; until: string }[];
  time_zone?: string;
  campaigns: Record<string, string>;
  ad_groups: Record<string, string>;
  creatives: Record<string, string>;
}
