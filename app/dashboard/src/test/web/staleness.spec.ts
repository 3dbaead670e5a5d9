import { expect, type Page } from "@playwright/test";
import { runCommand } from "./cluster";
import { getBanner, getButton, getRows, getTotal, openDashboard } from "./pages";
import { test } from "./proxy";
import { FLAT, TEA, WIDE } from "./setup";

async function exportCsv(page: Page): Promise<void> {
  await getButton(page, "Export all rows").click();
  await page.getByRole("menuitem", { name: "CSV" }).click();
}

async function fetchExportName(page: Page): Promise<string> {
  const download = page.waitForEvent("download");
  await exportCsv(page);
  return (await download).suggestedFilename();
}

async function switchToken(page: Page, token: string): Promise<void> {
  await page.evaluate((fragment) => location.assign(fragment), `#token=${token}`);
}

test("ends an export and a dialog with their token", async ({ page, failingProxy }) => {
  const token = await runCommand("token", "create", "--scope", "report", "--advertiser", FLAT);
  failingProxy.selectFault = (line) => (line.includes("/download") ? "hang" : undefined);
  await openDashboard(page, {}, failingProxy);
  await exportCsv(page);
  await expect.poll(() => failingProxy.requestLines.join()).toContain("/download");
  await getButton(page, "Raw events").click();
  await getButton(page, "corrected").click();
  await expect(getRows(page, "Revisions")).toHaveCount(2);

  const deletion = page.waitForResponse((response) => response.request().method() === "DELETE", {
    timeout: 15_000,
  });
  await switchToken(page, token);
  expect((await deletion).status()).toBe(200);
  await expect(page.getByText("Exporting")).toBeHidden();
  await expect(page.getByRole("dialog")).toBeHidden();
});

test("says that the catalog has failed, also in a file's name", async ({ page, failingProxy }) => {
  failingProxy.selectFault = (line) =>
    line.includes("/v1/catalog") ? "internal_error" : undefined;
  await openDashboard(page, {}, failingProxy);
  await expect(page.getByText(/The catalog is unavailable.*dates in UTC/)).toBeVisible();
  expect(await fetchExportName(page)).toBe(`${TEA}_2026-03-01_2026-03-31_UTC_complete.csv`);
  failingProxy.selectFault = undefined;
  await getButton(page, "Load the catalog").click();
  await expect(getRows(page).first()).toContainText("Winter");
});

test("adds no amounts of an unknown currency to those of a known one", async ({
  page,
  failingProxy,
}) => {
  failingProxy.selectFault = (line) =>
    line.endsWith(`/v1/catalog/${FLAT}`) ? "internal_error" : undefined;
  await openDashboard(page, { advertiser: `${TEA} ${FLAT}`, group: "country" }, failingProxy);
  await expect(page.getByText("amounts appear only in the table")).toBeVisible();
  await expect(getRows(page).first()).toHaveText(new RegExp(`^${FLAT}[^₹]*$`));
});

test("dates a row count that is older than the table", async ({ page }) => {
  await openDashboard(page, {
    advertiser: WIDE,
    range: "2025-11-01/2025-11-02",
    group: "placement",
  });
  await getButton(page, "Count all rows").click();
  await expect(page.getByText("Counted 1,010 rows")).toBeVisible();
  await getButton(page, "Refresh").click();
  await page.getByText("Count again: 1,010 rows on").click({ timeout: 15_000 });
  await expect(page.getByText("Counted 1,010 rows")).toBeVisible();
});

test("shows a refresh that hangs", async ({ page, failingProxy }) => {
  await openDashboard(page, {}, failingProxy);
  await expect(getTotal(page)).toHaveText("3");
  failingProxy.selectFault = () => "hang";
  await getButton(page, "Refresh").click();
  await expect(getBanner(page)).toContainText("Refreshing…");
});

test("takes the totals from the table's answer", async ({ page }) => {
  await page.route("**/v1/query", async (route) => {
    const json = await (await route.fetch()).json();
    const isChart = route.request().postDataJSON().group_by.includes("day");
    if (isChart) json.totals.impressions = "4";
    await route.fulfill({ json });
  });
  await openDashboard(page);
  await expect(page.getByRole("slider")).toBeVisible();
  await expect(getRows(page).first()).toContainText("Winter");
  await expect(getTotal(page)).toHaveText("3", { timeout: 5_000 });
});

test("names a file by its hours, its watermark and its data loss", async ({ page }) => {
  await page.route("**/download?*", async (route) => {
    const response = await route.fetch();
    const headers = {
      ...response.headers(),
      "adrollup-watermark": "2026-03-10T04:45:00.000Z",
      "adrollup-data-loss": "us-east",
    };
    await route.fulfill({ response, headers });
  });
  await openDashboard(page, { range: "2026-03-10T10:00+05:30/2026-03-10T11:00+05:30" });
  expect(await fetchExportName(page)).toBe(
    "Tea_2026-03-10T1000_2026-03-10T1100_Asia-Kolkata_current_data-loss.csv",
  );
});

test("shows an exact sum in the chart's tooltip", async ({ page }) => {
  await page.route("**/v1/query", async (route) => {
    const json = await (await route.fetch()).json();
    for (const row of json.rows) row.impressions = "9007199254740993";
    await route.fulfill({ json });
  });
  await openDashboard(page, { advertiser: FLAT });
  await page.getByRole("slider").press("ArrowRight");
  await expect(page.locator(".chart")).toContainText("9,007,199,254,740,993");
});

test("shows a statement's notes, and its instants without the zone's rules", async ({
  page,
  failingProxy,
}) => {
  const statement = {
    id: "abc",
    from: "2026-02-28T18:30:00.000Z",
    to: "2026-03-31T18:30:00.000Z",
    time_zone: "Asia/Kolkata",
    rows: [],
    adjustments: [{ campaign: "1", period_from: "2026-01-31T15:00:00.000Z" }],
    overlaps: [{ advertiser: TEA, statement: "def" }],
  };
  await page.route("**/v1/statements?*", (route) =>
    route.fulfill({ json: { statements: [statement] } }),
  );
  await page.route("**/v1/statements/abc?*", (route) => route.fulfill({ json: statement }));
  await openDashboard(page, { page: "statements", statement: "abc" }, failingProxy);
  await expect(page.getByText("Another statement bills a part")).toBeVisible();
  await expect(getRows(page, "Adjustments")).toContainText("31 Jan 2026 20:30 +05:30");

  failingProxy.selectFault = (line) =>
    line.includes("/v1/time_zones") ? "internal_error" : undefined;
  await page.reload();
  await expect(getRows(page, "Statements")).toContainText(statement.from);
});
