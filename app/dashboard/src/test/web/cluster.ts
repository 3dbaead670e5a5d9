import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { promisify } from "node:util";

const dataDirectory = process.env.ADROLLUP_DATA_DIR ?? "";
const cluster: { nodes: { role: string; url: string }[]; tokens: Record<string, string> } =
  JSON.parse(readFileSync(`${dataDirectory}/cluster.json`, "utf8"));

export const ADMIN_TOKEN = cluster.tokens.admin ?? "";

export function getUrl(role: string): string {
  return cluster.nodes.find((node) => node.role === role)?.url ?? "";
}

export async function runCommand(...commandArguments: string[]): Promise<string> {
  const [program = "", ...prefix] = (process.env.ADROLLUP_COMMAND ?? "").split("\n");
  const { stdout } = await promisify(execFile)(program, [
    ...prefix,
    ...commandArguments,
    "--data-dir",
    dataDirectory,
  ]);
  return stdout.trim();
}

/** Posts events to a site, and everything else to a central node. Throws for an error status. */
export async function postJson(path: string, body: object): Promise<Record<string, unknown>> {
  const isIngest = path === "/v1/events";
  const response = await fetch(getUrl(isIngest ? "site" : "central") + path, {
    method: "POST",
    headers: {
      Authorization: `Bearer ${isIngest ? cluster.tokens.backfill : ADMIN_TOKEN}`,
      "Content-Type": "application/json",
    },
    body: JSON.stringify(body),
  });
  if (!response.ok) throw new Error(`path=${path} answered ${await response.text()}`);
  return response.json();
}
