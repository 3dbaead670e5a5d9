import { GROUP_KEYS, METRICS } from "./fields";

export const OPERATOR_LABELS: Record<string, string> = {
  in: "is",
  not_in: "is not",
  starts_with: "starts with",
  ends_with: "ends with",
  contains: "contains",
};

export interface Filter {
  dimension: string;
  op: string;
  values: string[];
  ignore_case?: boolean;
}

/** Follows the operator in the URL. */
const IGNORE_CASE_SUFFIX = ":ignore_case";

/** The report that the URL describes. An empty string selects the default. */
export interface ReportState {
  /** Ids, separated by spaces. */
  advertiser: string;
  /** A preset's name, or an ISO 8601 interval. */
  range: string;
  zone: string;
  compare: string;
  chart: string;
  /** Not empty to chart a short range by minutes. */
  by_minute: string;
  /** Not empty to show the last key across. */
  pivot: string;
  /** A field, preceded by a minus sign for descending order. */
  sort: string;
  /** `events` shows raw events in place of groups. */
  view: string;
  /** With `day_of_week`, restricts raw events to the cell of a cyclic key. */
  hour_of_day: string;
  day_of_week: string;
  week_start: string;
  /** The table's page size. */
  limit: string;
  offset: string;
  groupBy: string[];
  metrics: string[];
  filters: Filter[];
}

const TEXT_FIELDS = [
  "advertiser",
  "range",
  "zone",
  "compare",
  "chart",
  "by_minute",
  "pivot",
  "sort",
  "view",
  "hour_of_day",
  "day_of_week",
  "week_start",
  "limit",
  "offset",
] as const;
const DEFAULT_METRICS = [
  "impressions",
  "clicks",
  "ctr",
  "conversions",
  "cost_micros",
  "revenue_micros",
];

/** Parses a `filter` parameter: a JSON array of the dimension, the operator and the values. */
function parseFilter(text: string): Filter {
  const parts: unknown = JSON.parse(text);
  if (!Array.isArray(parts) || parts.length < 2 || parts.some((part) => typeof part !== "string")) {
    throw new SyntaxError(`filter=${text} is not an array of strings`);
  }
  const [dimension, op, ...values] = parts;
  return {
    dimension,
    op: op.replace(IGNORE_CASE_SUFFIX, ""),
    values,
    ignore_case: op.endsWith(IGNORE_CASE_SUFFIX) || undefined,
  };
}

/** Throws SyntaxError for a malformed filter, because ignoring it would show different figures. */
export function parseState(queryString: string): ReportState {
  const parameters = new URLSearchParams(queryString);
  const metrics = (parameters.get("metrics") ?? "")
    .split(" ")
    .filter((name) => METRICS.includes(name));
  const textFields = Object.fromEntries(
    TEXT_FIELDS.map((name) => [name, parameters.get(name) ?? ""]),
  );
  return {
    ...(textFields as Record<(typeof TEXT_FIELDS)[number], string>),
    groupBy: (parameters.get("group") ?? "campaign")
      .split(" ")
      .filter((key) => GROUP_KEYS.includes(key)),
    metrics: metrics.length > 0 ? metrics : DEFAULT_METRICS,
    filters: parameters.getAll("filter").map(parseFilter),
  };
}

export function serializeState(state: ReportState): URLSearchParams {
  return new URLSearchParams([
    ...TEXT_FIELDS.filter((name) => state[name]).map((name) => [name, state[name]]),
    ["group", state.groupBy.join(" ")],
    ["metrics", state.metrics.join(" ")],
    ...state.filters.map(({ dimension, op, values, ignore_case }) => [
      "filter",
      JSON.stringify([dimension, ignore_case ? op + IGNORE_CASE_SUFFIX : op, ...values]),
    ]),
  ]);
}
