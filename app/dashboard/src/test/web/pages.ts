import { readFileSync } from "node:fs";
import type { Download, Locator, Page } from "@playwright/test";
import { getUrl } from "./cluster";
import { TEA } from "./setup";

export const REPORT_TOKEN = process.env.ADROLLUP_TEST_TOKEN ?? "";

/** Opens Tea's March 2026, unless parameters select another report. */
export async function openDashboard(
  page: Page,
  parameters: Record<string, string> = {},
  { origin = getUrl("central"), token = REPORT_TOKEN } = {},
): Promise<void> {
  const query = new URLSearchParams({
    advertiser: TEA,
    range: "2026-03-01/2026-04-01",
    ...parameters,
  });
  await page.goto(`${origin}/?${query}#token=${token}`);
}

export function getRows(page: Page, tableName = "Report"): Locator {
  return page.locator(`table[aria-label="${tableName}"] tbody tr`);
}

export function getButton(page: Page, name: string): Locator {
  return page.getByRole("button", { name, exact: true });
}

export function getTotal(page: Page, metric = "Impressions"): Locator {
  return page.locator(".totals button", { hasText: metric }).locator("strong");
}

export function getBanner(page: Page): Locator {
  return page.getByLabel("Completeness");
}

export async function selectOption(page: Page, label: string, option: string): Promise<void> {
  await page.getByRole("button", { name: label }).click();
  await page.getByRole("option", { name: option, exact: true }).click();
}

export async function searchOption(page: Page, label: string, text: string): Promise<void> {
  await page.getByRole("combobox", { name: label }).pressSequentially(text);
  await page.getByRole("option", { name: text }).first().waitFor();
  await page.keyboard.press("Enter");
}

export async function readDownload(download: Promise<Download>): Promise<string> {
  return readFileSync(await (await download).path(), "utf8");
}
