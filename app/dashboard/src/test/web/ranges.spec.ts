import { expect, test } from "@playwright/test";
import { DateTime, IANAZone, Settings } from "luxon";
import {
  listBuckets,
  narrowRange,
  resolveRange,
  serializeRange,
} from "../../main/web/report/ranges";

test.afterEach(() => {
  Settings.now = Date.now;
});

// Luxon resolves a repeated local time by the offset of the current time.
for (const now of ["2027-01-15", "2027-07-15"]) {
  test(`a day starts at the first of two midnights, on ${now}`, () => {
    Settings.now = () => Date.parse(now);
    Settings.resetCaches();
    const zone = IANAZone.create("Atlantic/Azores");
    const month = resolveRange("2026-10-01/2026-11-01", zone, now);
    const day = listBuckets(month, "day")[24] ?? month.from;
    for (const range of [
      resolveRange("2026-10-25/2026-10-26", zone, now),
      resolveRange("today", zone, "2026-10-25"),
      resolveRange("yesterday", zone, "2026-10-26"),
      narrowRange(month, day, "day"),
    ]) {
      expect(serializeRange(range)).toBe("2026-10-25/2026-10-26");
      expect(listBuckets(range, "hour")).toHaveLength(25);
    }
    expect(listBuckets(resolveRange("2026-10-24/2026-10-25", zone, now), "hour")).toHaveLength(24);
    const secondHour = "2026-10-25T00:00:00-01:00/2026-10-25T01:00:00-01:00";
    expect(serializeRange(resolveRange(secondHour, zone, now))).toBe(secondHour);
  });
}

for (const [zoneName, start, expectedMinutes] of [
  ["Australia/Lord_Howe", "2026-04-05T01:00+11:00", 60],
  ["Australia/Lord_Howe", "2026-04-05T01:30+10:30", 30],
  ["Australia/Lord_Howe", "2026-10-04T02:30+11:00", 30],
  ["Pacific/Chatham", "2026-04-05T03:00+13:45", 45],
  ["Pacific/Chatham", "2026-04-05T02:45+12:45", 15],
  ["Pacific/Chatham", "2026-09-27T02:00+12:45", 45],
  ["Europe/Berlin", "2026-10-25T02:00+02:00", 60],
  ["Asia/Kolkata", "2026-10-25T02:00+05:30", 60],
] as const) {
  test(`the hour at ${start} in ${zoneName} has ${expectedMinutes} minutes`, () => {
    const zone = IANAZone.create(zoneName);
    const year = resolveRange("2026-01-01/2027-01-01", zone, "2027-01-15");
    const { from, to } = narrowRange(year, DateTime.fromISO(start, { zone }), "hour");
    expect(to.diff(from).as("minutes")).toBe(expectedMinutes);
  });
}
