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
export const DIMENSIONS = [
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
export const GROUP_KEYS = [...DIMENSIONS, ...TIME_GRAINS, ...CYCLIC_KEYS];
export const METRICS = [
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

const ACRONYMS = ["ctr", "cpc", "cpm", "cpa", "roas", "os"];

export function isTimeGrain(key: string): key is TimeGrain {
  return TIME_GRAINS.some((grain) => grain === key);
}

export function getFieldLabel(field: string): string {
  const words = field.replace("_micros", "").replaceAll("_", " ");
  return ACRONYMS.includes(words)
    ? words.toUpperCase()
    : words.charAt(0).toUpperCase() + words.slice(1);
}

export function isMonetary(metric: string): boolean {
  return metric.endsWith("_micros") || metric === "roas";
}

/** Keeps only the last time grain, because a report can have one. */
export function removeConflictingKeys(keys: string[]): string[] {
  return keys.filter((key) => !isTimeGrain(key) || key === keys.findLast(isTimeGrain));
}
