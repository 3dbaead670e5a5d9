import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { expect, type Locator, type Page, test } from "@playwright/test";

const dataDirectory = process.env.ADROLLUP_DATA_DIR ?? "";
const cluster: { nodes: { role: string; url: string }[]; tokens: Record<string, string> } =
  JSON.parse(readFileSync(`${dataDirectory}/cluster.json`, "utf8"));
const getUrl = (role: string): string | undefined =>
  cluster.nodes.find((node) => node.role === role)?.url;

const ADVERTISER = "9007199254740993";
const CAMPAIGN = "9223372036854775807";
const CAMPAIGN_NAME = "<img src=x> Winter";
const PUBLISHER = '=HYPERLINK("x")';
const REPORT_URL = `${getUrl("central")}/?advertiser=${ADVERTISER}&range=2026-03-01/2026-04-01`;
let reportToken: string;

function runCommand(...commandArguments: string[]): string {
  const [program = "", ...prefix] = (process.env.ADROLLUP_COMMAND ?? "").split("\n");
  return execFileSync(program, [...prefix, ...commandArguments, "--data-dir", dataDirectory], {
    encoding: "utf8",
    stdio: "pipe",
  }).trim();
}

function getRows(page: Page, tableName: string): Locator {
  return page.getByRole("table", { name: tableName }).locator("tbody tr");
}

test.beforeAll(async ({ request }) => {
  const postJson = async (
    role: string,
    path: string,
    scope: string,
    data: object,
  ): Promise<boolean> =>
    (
      await request.post(getUrl(role) + path, {
        data,
        headers: { Authorization: `Bearer ${cluster.tokens[scope]}` },
      })
    ).ok();
  const event = {
    event_time: "2026-03-10T10:45:00+05:30",
    type: "impression",
    advertiser: ADVERTISER,
    campaign: CAMPAIGN,
    creative: 5,
    country: "IN",
  };
  const events = [
    { ...event, event_id: "large-1", cost_micros: "9000000000000010000", publisher: PUBLISHER },
    {
      ...event,
      event_id: "large-2",
      cost_micros: "9000000000000020000",
      event_time: "2026-03-10T11:00:00+05:30",
    },
    { ...event, event_id: "other-campaign", campaign: 2, country: "NP" },
    { ...event, event_id: "previous-month", event_time: "2026-02-10T10:00:00+05:30" },
  ];
  const entry = {
    id: ADVERTISER,
    name: "Tea",
    currency: "INR",
    time_zone: "Asia/Kolkata",
    campaigns: { [CAMPAIGN]: CAMPAIGN_NAME },
    creatives: { 5: "Banner" },
  };
  expect(await postJson("site", "/v1/events", "backfill", events)).toBe(true);
  expect(await postJson("central", "/v1/catalog", "admin", { advertisers: [entry] })).toBe(true);
  const query = { from: "2026-03-01", to: "2026-04-01", min_watermark: Date.now() + 1 };
  await expect.poll(() => postJson("central", "/v1/query", "admin", query)).toBe(true);
  reportToken = runCommand("token", "create", "--scope", "report", "--advertiser", ADVERTISER);
});

test.beforeEach(({ page }) => page.goto(`${REPORT_URL}#token=${reportToken}`));

test("shows exact totals and a comparison, and keeps the token out of the URL", async ({
  page,
}) => {
  await expect(page.locator(".totals")).toContainText("₹18,000,000,000,000.03");
  expect(page.url()).not.toContain("token");
  await page.getByLabel("Compare with previous period").check();
  await expect(page.locator(".totals")).toContainText("+200% from 1");
  await expect(page.getByLabel("Completeness")).toContainText("All 2 sites are counted");
  await expect(page.locator(".chart")).not.toContainText("Incomplete");
});

test("drills from a month to raw events, and returns with Back", async ({ page }) => {
  await page.getByRole("button", { name: CAMPAIGN_NAME }).click();
  await page.getByRole("button", { name: "Banner" }).click();
  await page.getByRole("button", { name: "10:00 +05:30" }).click();
  await page.reload();
  await expect(getRows(page, "Raw events")).toHaveText([/large-1/]);
  await page.goBack();
  await expect(getRows(page, "Report")).toHaveText([/10:00/, /11:00/]);
  await expect(page.locator("img")).toHaveCount(0);
});

test("sorts, and filters by a suggested value", async ({ page }) => {
  await expect(getRows(page, "Report")).toHaveText([/Winter/, /^2/]);
  await page.getByRole("table").getByRole("button", { name: "Impressions" }).click();
  await expect(getRows(page, "Report")).toHaveText([/^2/, /Winter/]);
  await page.getByRole("button", { name: "Add filter" }).click();
  await page.getByLabel("Values").click();
  await page.getByRole("option", { name: "NP", exact: true }).click();
  await page.getByRole("button", { name: "Apply" }).click();
  await expect(getRows(page, "Report")).toHaveText([/^2/]);
});

test("exports exact sums, with formulas as text", async ({ page }) => {
  await page.getByLabel("Group by").fill("Publisher");
  await page.keyboard.press("Enter");
  const download = page.waitForEvent("download");
  await page.getByLabel("Export").selectOption("csv");
  const csv = readFileSync(await (await download).path(), "utf8");
  expect(csv).toContain(`${CAMPAIGN},"'=HYPERLINK(""x"")",1,`);
  expect(csv).toContain("9000000000000010000");
});

test("shows a refusal as a wait, then retries", async ({ page }) => {
  await page.route("**/v1/query", (route) =>
    route.fulfill({
      status: 429,
      headers: { "Retry-After": "1" },
      json: { code: "query_overloaded" },
    }),
  );
  await page.reload();
  await expect(page.getByText("Retrying in 1 s").first()).toBeVisible();
  await page.unrouteAll();
  await expect(getRows(page, "Report")).toHaveCount(2);
});

test("refuses another advertiser, a malformed link and an invalid token", async ({ page }) => {
  await page.goto(REPORT_URL.replace(ADVERTISER, "8"));
  await expect(page.getByRole("alert")).toContainText("advertiser");
  await page.goto(`${REPORT_URL}&filter=["country"`);
  await expect(page.getByRole("alert")).toContainText("This link cannot be shown");
  await page.goto(`${REPORT_URL}#token=${reportToken.slice(0, -8)}AAAAAAAA`);
  await expect(page.getByRole("heading", { name: "Sign in" })).toBeVisible();
});

test("names a cut-off site in the banner and on the operations page", async ({ page }) => {
  runCommand("local", "link", "cut", "ap-south");
  try {
    await expect(page.getByLabel("Completeness")).toContainText("delayed from ap-south");
    await page.getByLabel("Dates").selectOption("today");
    await expect(page.locator(".chart")).toContainText("Incomplete");
    await page.goto(`${REPORT_URL}#token=${cluster.tokens.admin}`);
    await page.getByRole("button", { name: "operations" }).click();
    await expect(getRows(page, "Sites")).toHaveText([
      /us-east.*mirroring/,
      /ap-south.*2\d\.\d h.*held/,
    ]);
  } finally {
    runCommand("local", "link", "heal", "ap-south");
  }
  await page.getByRole("button", { name: "reports" }).click();
  await expect(page.getByLabel("Completeness")).toContainText("All 2 sites are counted");
});
