import { expect, type Page, test } from "@playwright/test";
import type { ClusterNode } from "../../main/web/operations/status";
import { ADMIN_TOKEN } from "./cluster";
import { getRows, openDashboard } from "./pages";

/** Opens the operations page, whose status has no answer from the nodes that isSilent selects. */
async function openOperations(
  page: Page,
  isSilent: (nodeName: string) => boolean,
  changeSections: (sections: NonNullable<ClusterNode["status"]>["sections"]) => void = () => {},
): Promise<void> {
  await page.route("**/v1/cluster/status", async (route) => {
    const json: { nodes: ClusterNode[] } = await (await route.fetch()).json();
    for (const node of json.nodes) {
      if (isSilent(node.name)) node.status = null;
      if (node.shard !== null) node.zone = `zone-of-${node.name}`;
      if (node.status) changeSections(node.status.sections);
    }
    await route.fulfill({ json });
  });
  await openDashboard(page, { page: "operations" }, { token: ADMIN_TOKEN });
}

test.afterEach(({ page }) => page.unrouteAll({ behavior: "ignoreErrors" }));

test("shows no buffer for a site without a quorum", async ({ page }) => {
  await openOperations(
    page,
    (name) => /^ap-south-[23]$/.test(name),
    ({ log }) => {
      if (log) log.peers = [{ reachable: false }, { reachable: false }];
    },
  );
  await expect(getRows(page, "Sites").last()).toHaveText(/refusing writes no_quorum.*none$/);
});

test("tells a slow link from a cut one", async ({ page }) => {
  await openOperations(page, (name) => name.startsWith("ap-south"));
  await expect(getRows(page, "Sites").last()).toHaveText(/mirroring.*about 24\.0 h/);
  await expect(getRows(page, "Nodes").filter({ hasText: "ap-south-1" })).toContainText("slow");
});

test("shows a zone whose nodes do not answer", async ({ page }) => {
  await openOperations(page, (name) => name === "central-1");
  await expect(getRows(page, "Zones").first()).toHaveText(/zone-of-central-1unreachable\s*0 of 1/);
  await expect(getRows(page, "Zones").last()).toHaveText(/ready\s*1 of 1/);
});
