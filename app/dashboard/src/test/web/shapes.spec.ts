import { expect, type Page, test } from "@playwright/test";
import { getButton, getRows, openDashboard, readDownload } from "./pages";
import { FLAT } from "./setup";

async function exportLines(page: Page): Promise<string[]> {
  const download = page.waitForEvent("download");
  await getButton(page, "Export all rows").click();
  await page.getByRole("menuitem", { name: "CSV" }).click();
  return (await readDownload(download)).trim().split("\r\n").slice(1);
}

test("pivots the last key, with the totals of rows and columns", async ({ page }) => {
  await openDashboard(page, {
    advertiser: FLAT,
    range: "2026-03-01/2026-03-03",
    group: "campaign day",
  });
  await page.getByLabel("Pivot").click();
  const rows = getRows(page, "Pivot");
  await expect(rows).toHaveCount(4);
  await expect(rows.first().locator(".numeric")).toHaveText(["8", "8", "16"]);
  await expect(rows.last().locator("td")).toHaveText(["Total", "24", "24", "48"]);
  await expect(page.getByRole("columnheader", { name: "Mon 2 Mar 2026" })).toBeVisible();
});

test("charts a day's cost by minute", async ({ page }) => {
  await openDashboard(page, {
    advertiser: FLAT,
    range: "2026-03-01T00:29/2026-03-02T00:29",
    chart: "cost_micros",
  });
  await page.getByLabel("By minute").click();
  const chart = page.getByRole("slider", { name: "Cost by minute" });
  await expect(chart).toHaveAttribute("aria-valuemax", "1439");
  await chart.press("ArrowRight");
  await expect(chart).toHaveAttribute("aria-valuetext", "00:30: ¥15");
});

test("exports rows in the table's order of names", async ({ page }) => {
  await openDashboard(page, { advertiser: FLAT, sort: "-campaign" });
  await expect(getRows(page)).toHaveText([/VariantB/, /VariantA/, /^Autumn/]);
  expect((await exportLines(page)).join()).toMatch(/VariantB.*VariantA.*Autumn/);
});

test("exports no comparison for a date that the previous month lacks", async ({ page }) => {
  await openDashboard(page, {
    advertiser: FLAT,
    compare: "previous_period",
    group: "day",
    metrics: "impressions",
  });
  const previousValues = (await exportLines(page)).map((line) => line.split(",").at(-1));
  expect(previousValues).toEqual([...Array(28).fill("24"), "", "", ""]);
});
