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

export interface Report {
  rows: Row[];
  totals?: Row;
  truncated: boolean;
  completeness: Completeness;
  stats: { elapsed_ms: number };
}

export interface EventPage {
  events: Row[];
  next_cursor: string | null;
  completeness: Completeness;
}

export interface ReportJob {
  id: string;
  state: "queued" | "running" | "succeeded" | "failed" | "cancelled";
  progress: number;
  error?: { detail: string };
}

export interface CatalogEntry {
  id: string;
  name?: string;
  currency?: string;
  time_zone?: string;
  campaigns: Record<string, string>;
  ad_groups: Record<string, string>;
  creatives: Record<string, string>;
}
