export const TIME_GRAINS = ["hour", "day", "week", "month"] as const;
export type TimeGrain = (typeof TIME_GRAINS)[number];

export const CYCLIC_KEYS = ["hour_of_day", "day_of_week"];
export const DIMENSIONS = [
  "campaign",
  "ad_group",
  "creative",
  "publisher",
  "placement",
  "country",
  "region",
  "device",
  "os",
  "browser",
  "ad_format",
];
export const GROUP_KEYS = [...DIMENSIONS, ...TIME_GRAINS, ...CYCLIC_KEYS];
export const METRICS = [
  "impressions",
  "clicks",
  "conversions",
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

/** Drops the time keys that cannot be combined with the last key. */
export function removeConflictingKeys(keys: string[]): string[] {
  const addedKey = keys.at(-1) ?? "";
  return keys.filter(
    (key) =>
      key === addedKey ||
      [key, addedKey].some((name) => DIMENSIONS.includes(name)) ||
      !(isTimeGrain(key) || isTimeGrain(addedKey)),
  );
}
