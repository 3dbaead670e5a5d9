/** The server's clock and zone rules. The browser's own can differ, so reports never use them. */

import type { UseQueryResult } from "@tanstack/react-query";
import { DateTime, FixedOffsetZone, Zone, type ZoneOffsetFormat } from "luxon";
import { fetchJson, useApi } from "../api/requests";

const REFRESH_INTERVAL_MS = 60_000;

interface ZoneDocument {
  time_zone: string;
  zone_rules: string;
  now: string;
  today: string;
  offsets: { from_ms: number; offset_seconds: number }[];
}

class ServerZone extends Zone {
  constructor(private readonly rules: ZoneDocument) {
    super();
  }

  override get type(): string {
    return `server-${this.rules.zone_rules}`;
  }

  override get name(): string {
    return this.rules.time_zone;
  }

  override get isUniversal(): boolean {
    return false;
  }

  override get isValid(): true {
    return true;
  }

  override offsetName(): string {
    return this.name;
  }

  override offset(timeMs: number): number {
    const { offsets } = this.rules;
    const period = offsets.findLast(({ from_ms }) => from_ms <= timeMs) ?? offsets[0];
    return (period?.offset_seconds ?? 0) / 60;
  }

  override formatOffset(timeMs: number, format: ZoneOffsetFormat): string {
    return FixedOffsetZone.instance(this.offset(timeMs)).formatOffset(timeMs, format);
  }

  override equals(other: Zone): boolean {
    return other.type === this.type && other.name === this.name;
  }
}

export interface Calendar {
  zone: Zone;
  today: string;
  /** The server's clock minus the browser's. */
  clockOffsetMs: number;
}

/** Converts a reading of the browser's clock to the server's time in the calendar's zone. */
export function getServerTime(
  { zone, clockOffsetMs }: Calendar,
  browserTimeMs = Date.now(),
): DateTime {
  return DateTime.fromMillis(browserTimeMs + clockOffsetMs, { zone });
}

/** Loads a zone's calendar, and again every minute and at midnight. */
export function useCalendar(zoneName: string, enabled: boolean): UseQueryResult<Calendar> {
  const path = `/v1/time_zones?name=${encodeURIComponent(zoneName)}`;
  return useApi<Calendar>(path, undefined, {
    enabled,
    queryFn: async ({ signal }) => {
      const rules = await fetchJson<ZoneDocument>(path, { signal });
      return {
        zone: new ServerZone(rules),
        today: rules.today,
        clockOffsetMs: Date.parse(rules.now) - Date.now(),
      };
    },
    refetchInterval: ({ state }) => {
      if (!state.data) return false;
      const loadTime = getServerTime(state.data, state.dataUpdatedAt);
      const endOfDay = DateTime.fromISO(state.data.today, { zone: state.data.zone }).endOf("day");
      return Math.min(REFRESH_INTERVAL_MS, Math.max(1000, +endOfDay - +loadTime));
    },
  });
}
