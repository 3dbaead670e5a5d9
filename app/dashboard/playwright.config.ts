import { execFileSync } from "node:child_process";
import { defineConfig } from "@playwright/test";

const findBrowser = (): string =>
  execFileSync(
    "sh",
    ["-c", "command -v chromium || command -v chromium-browser || command -v google-chrome"],
    { encoding: "utf8" },
  ).trim();

// DashboardIT starts the cluster and supplies the ADROLLUP_* variables that the tests read.
export default defineConfig({
  testDir: "src/test/web",
  globalSetup: "./src/test/web/setup.ts",
  outputDir: "target/browser-tests",
  workers: 1,
  timeout: 180_000,
  expect: { timeout: 60_000 },
  reporter: "list",
  use: {
    locale: "en-US",
    viewport: { width: 1360, height: 1000 },
    screenshot: "only-on-failure",
    launchOptions: { executablePath: process.env.CHROMIUM ?? findBrowser() },
  },
});
