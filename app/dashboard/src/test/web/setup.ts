/** Loads the events, the catalog and an identity provider's key, once for all tests. */

import { generateKeyPairSync, sign } from "node:crypto";
import { writeFileSync } from "node:fs";
import { expect } from "@playwright/test";
import { postJson, runCommand } from "./cluster";

export const TEA = "9007199254740993";
/** Has one impression in every hour from January to March 2026, in Tokyo. */
export const FLAT = "7001";
/** Has 1,010 placements on 1 November 2025, in New York. */
export const WIDE = "7002";
export const CAMPAIGN = "9223372036854775807";
export const CAMPAIGN_NAME = "<img src=x> Winter";
export const LONG_NAME =
  "FY27_Q1_APAC_JP_Prospecting_Display_GreenTea_Premium_Lookalike5pct_AllDevices_Frequency3_Variant";
const ISSUER = "https://portal.example";

function listEvents(): object[] {
  const event = {
    event_time: "2026-03-10T10:45:00+05:30",
    type: "impression",
    advertiser: TEA,
    campaign: CAMPAIGN,
    creative: 5,
    country: "IN",
  };
  const corrected = { ...event, event_id: "corrected", campaign: 2, country: "NP", os: "iOS" };
  const february = "2026-02-10T10:00:00+05:30";
  return [
    {
      ...event,
      event_id: "large-1",
      cost_micros: "9000000000000010000",
      publisher: '=HYPERLINK("x")',
    },
    {
      ...event,
      event_id: "large-2",
      cost_micros: "9000000000000020000",
      event_time: "2026-03-10T11:00:00+05:30",
    },
    {
      event_id: "declared",
      event_time: "2025-06-01T12:00:00+09:00",
      type: "viewable",
      advertiser: FLAT,
      deal_id: "<b>deal</b>",
      fee_micros: 7_000_000,
      latency_micros: 1500,
    },
    { ...corrected, cost_micros: 2_500_000 },
    { ...corrected, revision: 1, reason: "Refunded" },
    { ...event, event_id: "previous-month", event_time: february },
    { ...event, event_id: "ended-campaign", event_time: february, campaign: 3 },
    ...Array.from({ length: 90 * 24 }, (_, hour) => ({
      event_id: `flat-${hour}`,
      event_time: Date.parse("2026-01-01T00:30:00+09:00") + hour * 3_600_000,
      type: "impression",
      advertiser: FLAT,
      campaign: 1 + (hour % 3),
      cost_micros: 15_000_000,
    })),
    ...Array.from({ length: 1010 }, (_, index) => ({
      event_id: `wide-${index}`,
      event_time: Date.parse("2025-11-01T12:00:00Z") + index,
      type: "impression",
      advertiser: WIDE,
      campaign: 1,
      placement: `slot${String(index).padStart(4, "0")}`,
    })),
  ];
}

async function declareFields(): Promise<void> {
  const file = `${process.env.ADROLLUP_DATA_DIR}/schema.json`;
  writeFileSync(
    file,
    JSON.stringify({
      dimensions: { deal_id: { type: "string" } },
      event_types: { viewable: { metric: "viewables" } },
      amounts: { fee_micros: { money: true }, latency_micros: { money: false } },
      metrics: {
        margin_micros: "revenue_micros - cost_micros - fee_micros",
        view_ratio: "viewables / latency_micros",
      },
    }),
  );
  await runCommand("schema", "apply", file);
}

/** Makes the cluster trust a new key, and returns a report token that the key has signed. */
async function createProviderToken(): Promise<string> {
  const { publicKey, privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
  const keys = JSON.stringify({
    keys: [{ ...publicKey.export({ format: "jwk" }), kid: "portal" }],
  });
  await runCommand(
    "topology",
    "set",
    `identity_provider_issuer=${ISSUER}`,
    `identity_provider_keys=${keys}`,
  );
  const claims = {
    iss: ISSUER,
    aud: "adrollup",
    exp: Math.floor(Date.now() / 1000) + 3600,
    scope: "openid report",
    advertisers: [TEA, FLAT, WIDE],
  };
  const content = [{ alg: "RS256", kid: "portal" }, claims]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${content}.${sign("sha256", Buffer.from(content), privateKey).toString("base64url")}`;
}

export default async function setUpCluster(): Promise<void> {
  process.env.ADROLLUP_TEST_TOKEN = await createProviderToken();
  await declareFields();
  const { min_watermark } = await postJson("/v1/events", listEvents());
  await postJson("/v1/catalog", {
    advertisers: [
      {
        id: TEA,
        name: "Tea",
        currency: "INR",
        time_zone: "Asia/Kolkata",
        campaigns: { [CAMPAIGN]: CAMPAIGN_NAME },
        creatives: { 5: "Banner" },
      },
      {
        id: FLAT,
        name: "Flat",
        currency: "JPY",
        time_zone: "Asia/Tokyo",
        campaigns: { 1: `${LONG_NAME}B`, 2: `${LONG_NAME}A`, 3: "Autumn" },
      },
      { id: WIDE, name: "Wide", currency: "KWD", time_zone: "America/New_York" },
    ],
  });
  await expect(() =>
    postJson("/v1/query", {
      advertiser: TEA,
      from: "2026-03-01",
      to: "2026-04-01",
      min_watermark,
      require_complete: true,
    }),
  ).toPass({ timeout: 60_000 });
}
