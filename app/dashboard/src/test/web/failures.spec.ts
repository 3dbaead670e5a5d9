import { setTimeout } from "node:timers/promises";
import { expect } from "@playwright/test";
import { ADMIN_TOKEN, postJson, runCommand } from "./cluster";
import {
  getBanner,
  getButton,
  getRows,
  getTotal,
  openDashboard,
  readDownload,
  selectOption,
} from "./pages";
import { test } from "./proxy";
import { CAMPAIGN, TEA, WIDE } from "./setup";

test("marks figures as stale behind a hung node, and recovers after the timeout", async ({
  page,
  failingProxy,
}) => {
  await page.clock.install();
  await openDashboard(page, { range: "today" }, failingProxy);
  await expect(getBanner(page)).toHaveText(/^current/);
  failingProxy.selectFault = () => "hang";
  failingProxy.requestLines.length = 0;
  await page.clock.fastForward(30_000);
  await expect(getBanner(page)).toHaveText(/^stale/);
  await expect.poll(() => failingProxy.requestLines).toContain("POST /v1/query");
  failingProxy.selectFault = undefined;
  await page.clock.fastForward(80_000);
  await expect(getBanner(page)).toHaveText(/^current/);
  failingProxy.selectFault = () => "reset";
  await getButton(page, "Refresh").click();
  await expect(getBanner(page)).toHaveText(/^stale/);
});

test("marks the operations page as stale behind a hung node", async ({ page, failingProxy }) => {
  await page.clock.install();
  await openDashboard(page, { page: "operations" }, { ...failingProxy, token: ADMIN_TOKEN });
  await expect(page.getByLabel("Freshness")).toHaveText(/^\s*Status as of/);
  failingProxy.selectFault = () => "hang";
  await page.clock.fastForward(16_000);
  await expect(page.getByLabel("Freshness")).toHaveText(/^Stale/);
});

test("shows ids while the catalog is unavailable, then names", async ({ page, failingProxy }) => {
  failingProxy.selectFault = (line) => (line.includes("/v1/catalog") ? "bad_gateway" : undefined);
  await openDashboard(page, {}, failingProxy);
  await expect(getRows(page).first()).toContainText(CAMPAIGN);
  await expect(page.getByText("The catalog is unavailable")).toBeVisible();
  failingProxy.selectFault = undefined;
  await expect(getRows(page).first()).toContainText("Winter");
});

test("continues an export after a gateway error, in another view", async ({
  page,
  failingProxy,
}) => {
  failingProxy.selectFault = (line) =>
    line.startsWith("GET /v1/reports/") ? "bad_gateway" : undefined;
  await openDashboard(page, {}, failingProxy);
  await getButton(page, "Export all rows").click();
  await page.getByRole("menuitem", { name: "CSV" }).click();
  await getButton(page, "Raw events").click();
  await expect(page.getByText(/Exporting: .*retrying/)).toBeVisible();
  expect(failingProxy.requestLines.join()).not.toContain("DELETE");
  const download = page.waitForEvent("download");
  failingProxy.selectFault = undefined;
  expect(await readDownload(download)).toContain("18000000000000030000");
});

test("refreshes raw events of open dates, and nothing of closed dates", async ({
  page,
  failingProxy,
}) => {
  await page.clock.install();
  await openDashboard(page, {}, failingProxy);
  await expect(getTotal(page)).toHaveText("3");
  await expect(getRows(page)).toHaveCount(2);
  failingProxy.requestLines.length = 0;
  const catalogRefresh = page.waitForResponse("**/v1/catalog");
  await page.clock.fastForward(61_000);
  await catalogRefresh;
  expect(failingProxy.requestLines).not.toContain("POST /v1/query");
  await expect(getBanner(page)).toHaveText(/^complete/);

  await openDashboard(page, { advertiser: WIDE, range: "last_7_days", view: "events" });
  await expect(page.getByRole("table")).toHaveAttribute("aria-busy", "false");
  const event_id = `live-${Date.now()}`;
  const { min_watermark } = await postJson("/v1/events", [
    { event_id, event_time: Date.now(), type: "click", advertiser: WIDE, campaign: 1 },
  ]);
  await expect(() =>
    postJson("/v1/query", { advertiser: WIDE, from: "today", to: "today+1d", min_watermark }),
  ).toPass();
  await page.clock.fastForward(10_000);
  await expect(getButton(page, event_id)).toBeVisible();
});

test("says partial if only the table is partial", async ({ page }) => {
  await page.route("**/v1/query", async (route) => {
    const json = await (await route.fetch()).json();
    const isChart = route.request().postDataJSON().group_by.includes("day");
    if (!isChart) json.completeness.status = "partial";
    await route.fulfill({ json });
  });
  await openDashboard(page);
  await expect(getTotal(page)).toHaveText("3");
  await expect(getBanner(page)).toHaveText(/^partial/);
});

test("shows a refusal as a wait, then retries", async ({ page }) => {
  await page.route("**/v1/query", (route) =>
    route.fulfill({
      status: 429,
      headers: { "Retry-After": "1" },
      json: { code: "query_overloaded" },
    }),
  );
  await openDashboard(page);
  await expect(page.getByText("Retrying in 1 s").first()).toBeVisible();
  await page.unrouteAll();
  await expect(getRows(page)).toHaveCount(2);
});

test("waits while its node refuses the advertiser's queries, then shows exact figures", async ({
  page,
}) => {
  let isFlooding = true;
  let refusalCount = 0;
  // These queries wait for a future watermark, and exceed the 1,024 that one advertiser may run.
  const query = {
    advertiser: TEA,
    from: "2026-03-01",
    to: "2026-04-01",
    min_watermark: Date.now() + 600_000,
  };
  const clients = Array.from({ length: 1060 }, async (_, index) => {
    await setTimeout(index);
    while (isFlooding) {
      const failure = await postJson("/v1/query", query).catch(String);
      if (String(failure).includes("query_overloaded")) {
        refusalCount++;
        await setTimeout(100);
      }
    }
  });
  try {
    await expect.poll(() => refusalCount).toBeGreaterThan(0);
    await expect(async () => {
      await page.goto("about:blank");
      const refusal = page.waitForResponse((response) => response.status() === 429, {
        timeout: 10_000,
      });
      await Promise.all([refusal, openDashboard(page)]);
      await expect(page.getByText("Retrying in").first()).toBeVisible({ timeout: 1000 });
    }).toPass();
  } finally {
    isFlooding = false;
    await Promise.all(clients);
  }
  await expect(getTotal(page, "Cost")).toHaveAttribute("title", "18000000000000030000");
  await expect(getRows(page)).toHaveCount(2);
});

test("continues a slow query as an asynchronous report", async ({ page }) => {
  await page.route("**/v1/query", (route) =>
    route.fulfill({ status: 503, json: { code: "query_timeout" } }),
  );
  await openDashboard(page, {
    advertiser: WIDE,
    range: "2025-11-01/2025-11-02",
    group: "placement",
  });
  await expect(getTotal(page)).toHaveText("1,010");
  await expect(getRows(page)).toHaveCount(25);
  await expect(getButton(page, "Next")).toBeEnabled();
  await openDashboard(page);
  await expect(getTotal(page, "Cost")).toHaveAttribute("title", "18000000000000030000");
  await expect(getRows(page).first()).toContainText("Winter");
});

test("names a cut-off site in the banner and on the operations page", async ({ page }) => {
  await openDashboard(page, {}, { token: ADMIN_TOKEN });
  await selectOption(page, "Period", "Today");
  await runCommand("local", "link", "cut", "ap-south");
  try {
    await expect(getBanner(page)).toContainText("delayed from ap-south");
    await expect(page.locator(".chart")).toContainText("Incomplete");
    await getButton(page, "operations").click();
    await expect(getRows(page, "Sites")).toHaveText([
      /us-east.*mirroring/,
      /ap-south.*unreachable.*unknown.*about 2\d\.\d h/,
    ]);
    await page.route("**/v1/cluster/status", async (route) => {
      const body = await (await route.fetch()).text();
      await route.fulfill({ body: body.replace(/(earliest_outage_deadline_ms":)\d+/g, "$11000") });
    });
    await expect(getRows(page, "Sites").last()).toHaveText(/Past max_outage.*unknown$/);
    await page.unrouteAll({ behavior: "ignoreErrors" });
  } finally {
    await runCommand("local", "link", "heal", "ap-south");
  }
  await getButton(page, "reports").click();
  await expect(getBanner(page)).toContainText("Every site is counted");
});
