// Visits for the open bugs. Each prints what it saw, and e2e/explorer/known_test.go judges that.

import { test } from "node:test";
import type { Page } from "playwright-core";
import { card, providerRows, sees, setting, visitor } from "./browser.js";

const WRONG = "0".repeat(64);

const visits: Record<string, (page: Page) => Promise<string>> = {
  async "provider's row"(page) {
    await card(page, "Suspended now").getByRole("table").waitFor();
    await page.getByRole("link", { name: "Providers", exact: true }).click();
    return providerRows(page).filter({ hasText: "provider-1" }).innerText();
  },
  async suspensions(page) {
    await sees(page, "by the bulletin of");
    return card(page, "Suspended now").innerText();
  },
  async earnings(page) {
    await sees(page, "For an amount of money");
    return card(page, "Earnings").locator("p").first().innerText();
  },
  async "refused fingerprint"(page) {
    await page.getByRole("textbox").fill(WRONG);
    await page.getByRole("button", { name: "Pin", exact: true }).click();
    await sees(page, "That is not this mesh's fingerprint");
    return card(page, "Genesis fingerprint").innerText();
  },
  fingerprints: (page) => card(page, "Genesis fingerprint").innerText(),
  notice: (page) => page.locator(".notice").first().innerText(),
};

test(setting("VISIT"), async (t) => {
  const page = await visitor(t);
  await page.goto(setting("PAGE"));
  console.log(`seen: ${(await visits[setting("VISIT")]?.(page))?.replace(/\s+/g, " ") ?? ""}`);
});
