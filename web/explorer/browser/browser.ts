// What the browser tests share. They are run by e2e/explorer, which starts the meshes and names them in the environment.

import assert from "node:assert/strict";
import { exec } from "node:child_process";
import { existsSync } from "node:fs";
import { delimiter, dirname, join } from "node:path";
import { after, type TestContext } from "node:test";
import { promisify } from "node:util";
import { type BrowserContextOptions, chromium, type Page } from "playwright-core";

export const DESKTOP = { width: 1280, height: 860 };
export const PHONE = { width: 375, height: 760 };

export const setting = (name: string): string =>
  process.env[name] ?? assert.fail(`${name} is not set: run these through "make e2e"`);

const browser = await chromium.launch({
  executablePath:
    setting("PATH")
      .split(delimiter)
      .map((folder) => join(folder, "chromium"))
      .find(existsSync) ?? assert.fail("chromium is not on PATH"),
  args: ["--disable-gpu", "--disable-quic"],
});
after(() => browser.close());

/** A first-time visitor. The test fails on any script error, dialog or breach of the content security policy. */
export async function visitor(t: TestContext, options: BrowserContextOptions = {}): Promise<Page> {
  const context = await browser.newContext({ viewport: DESKTOP, ...options });
  context.setDefaultTimeout(60_000);
  const page = await context.newPage();
  const troubles: string[] = [];
  page.on("pageerror", (error) => troubles.push(error.message));
  page.on("dialog", (dialog) => troubles.push(`a dialog: ${dialog.message()}`));
  page.on("console", (message) => /Content Security Policy/i.test(message.text()) && troubles.push(message.text()));
  t.after(async () => {
    await context.close();
    assert.deepEqual(troubles, []);
  });
  return page;
}

export const card = (page: Page, name: string) => page.getByRole("region", { name, exact: true });
export const figure = (page: Page, name: string) => card(page, name).locator("b").innerText();
export const sees = (page: Page, text: string | RegExp) => page.getByText(text).first().waitFor();
export const providerRows = (page: Page) => page.locator(".virtual .row");

/** Waits until something is shown, and nothing is still being checked. */
export async function settled(page: Page): Promise<void> {
  await page.waitForFunction(
    () => document.querySelector("main > *") && !document.querySelector(".waiting, [aria-busy=true]"),
  );
}

/** Runs a command in a shell, as a user who pastes it does, and returns what it prints. It fails unless that exits with 0. */
export async function run(command: string, cwd = "/"): Promise<string> {
  const PATH = dirname(setting("PROGRAM")) + delimiter + setting("PATH");
  return (await promisify(exec)(command, { cwd, env: { ...process.env, PATH } })).stdout;
}

/** Keeps a screenshot if SCREENSHOTS names a folder. */
export async function shoot(page: Page, name: string): Promise<void> {
  const folder = process.env.SCREENSHOTS;
  if (folder) await page.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
}
