import type { Schema } from "../api/types";

export const TIME_GRAINS = [
  "minute",
  "quarter_hour",
  "hour",
  "day",
  "week",
  "month",
  "quarter",
  "year",
] as const;
export type TimeGrain = (typeof TIME_GRAINS)[number];

export const CYCLIC_KEYS = ["hour_of_day", "day_of_week"] as const;
export const ID_DIMENSIONS = ["advertiser", "campaign", "ad_group", "creative"];
const BUILT_IN_DIMENSIONS = [
  ...ID_DIMENSIONS,
  "publisher",
  "placement",
  "country",
  "region",
  "device",
  "os",
  "browser",
  "ad_format",
  "type",
  "currency",
];
const BUILT_IN_METRICS = [
  "impressions",
  "clicks",
  "conversions",
  "events",
  "cost_micros",
  "revenue_micros",
  "ctr",
  "cpc_micros",
  "cpm_micros",
  "cpa_micros",
  "conversion_rate",
  "roas",
];

// These lists are the built-in fields, followed by the active ones of the cluster's schema.
export let DIMENSIONS: string[];
export let INTEGER_DIMENSIONS: string[];
export let GROUP_KEYS: string[];
export let AMOUNTS: string[];
export let METRICS: string[];
let currentSchema: Schema | undefined;

/** Updates the lists of fields. Call it before rendering anything that reads them. */
export function selectSchema(schema: Schema | undefined): void {
  const listNames = (...kinds: string[]): string[] =>
    (schema?.declarations ?? [])
      .filter(({ kind, state }) => kinds.includes(kind) && state === "active")
      .map(({ name }) => name);
  currentSchema = schema;
  DIMENSIONS = [...BUILT_IN_DIMENSIONS, ...listNames("string", "integer")];
  INTEGER_DIMENSIONS = [...ID_DIMENSIONS, ...listNames("integer")];
  GROUP_KEYS = [...DIMENSIONS, ...TIME_GRAINS, ...CYCLIC_KEYS];
  AMOUNTS = ["cost_micros", "revenue_micros", ...listNames("money", "quantity")];
  METRICS = [
    ...BUILT_IN_METRICS,
    ...listNames("event_type").flatMap((name) => schema?.event_types[name]?.metric ?? []),
    ...listNames("money", "quantity", "metric"),
  ];
}

selectSchema(undefined);

const ACRONYMS = ["ctr", "cpc", "cpm", "cpa", "roas", "os"];

export function isTimeGrain(key: string): key is TimeGrain {
  return TIME_GRAINS.some((grain) => grain === key);
}

export function getFieldLabel(field: string): string {
  const words = (isInMicros(field) ? field.replace("_micros", "") : field).replaceAll("_", " ");
  return ACRONYMS.includes(words)
    ? words.toUpperCase()
    : words.charAt(0).toUpperCase() + words.slice(1);
}

/** Returns whether metric depends on amounts in a currency. */
export function isMonetary(metric: string): boolean {
  if (BUILT_IN_METRICS.includes(metric)) return metric.endsWith("_micros") || metric === "roas";
  const definition = currentSchema?.metrics[metric];
  const formula = typeof definition === "string" ? definition : definition?.formula;
  return (
    currentSchema?.amounts[metric]?.money ?? formula?.match(/[a-z]\w*/g)?.some(isMonetary) ?? false
  );
}

/** Returns whether the unit of metric is a millionth of a currency. */
export function isInMicros(metric: string): boolean {
  return metric.endsWith("_micros") && isMonetary(metric);
}

/** Keeps only the last time grain, because a report can have one. */
export function removeConflictingKeys(keys: string[]): string[] {
  return keys.filter((key) => !isTimeGrain(key) || key === keys.findLast(isTimeGrain));
}
