import { expect, test } from "@playwright/test";
import { getButton, getRows, getTotal, openDashboard } from "./pages";
import { FLAT } from "./setup";

test("groups by a declared dimension, and drills to its events", async ({ page }) => {
  await openDashboard(page, {
    advertiser: FLAT,
    range: "2025-06-01/2025-06-02",
    group: "deal_id",
    metrics: "viewables margin_micros latency_micros view_ratio",
  });
  await expect(getTotal(page, "Margin")).toHaveText("-¥7");
  await expect(getTotal(page, "Latency micros")).toHaveText("1,500");
  await expect(getTotal(page, "View ratio")).toHaveText("0.00067");
  await expect(page.getByText(/^Deal id was declared at/)).toBeVisible();
  await getButton(page, "<b>deal</b>").click();
  await expect(page).toHaveURL(/filter=.*deal_id/);
  await expect(getTotal(page, "Viewables")).toHaveText("1");
  await page.goto(`${page.url()}&view=events`);
  await expect(getRows(page, "Raw events")).toHaveText([/viewable.*¥7.*<b>deal<\/b>/]);
});
