// 300 auditors and 40,000 providers. Times are reported and not asserted, since they depend on the machine's load.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { card, figure, providerRows, sees, setting, settled, shoot, visitor } from "./browser.js";

const PAGE = `${setting("LIVE")}explorer/`;
const VISITS = 7;
const FIRST_VIEW_BYTES = 600_000;

function report(t: TestContext, what: string, times: number[]): void {
  const [least, median, most] = [0, times.length >> 1, -1].map((i) =>
    times
      .toSorted((a, b) => a - b)
      .at(i)
      ?.toFixed(0),
  );
  t.diagnostic(
    times.length > 1
      ? `${what}: median ${median ?? ""} ms, from ${least ?? ""} to ${most ?? ""}`
      : `${what}: ${median ?? ""} ms`,
  );
}

/** Loads the overview, and returns the time from navigation to the frame with its verified figures. */
async function firstView(page: Page, address = PAGE): Promise<number> {
  await page.goto("about:blank");
  await page.goto(address, { waitUntil: "commit" });
  return Number(
    await (await page.waitForFunction(() => document.querySelector(".stat b") && performance.now())).jsonValue(),
  );
}

async function timed(t: TestContext, what: string, action: () => Promise<unknown>): Promise<void> {
  const start = performance.now();
  await action();
  report(t, what, [performance.now() - start]);
}

test("the first view needs no table", async (t) => {
  const [cold, warm]: [number[], number[]] = [[], []];
  for (let visit = 0; visit < VISITS; visit++) {
    const page = await visitor(t);
    const sizes: number[] = [];
    page.context().on("response", (response) => sizes.push(Number(response.headers()["content-length"] ?? 0)));
    cold.push(await firstView(page));
    assert.equal(await figure(page, "Signers"), "201 of 300");
    await card(page, "Providers passing").getByText("39,800 of 40,000").waitFor();
    await settled(page);
    const bytes = sizes.reduce((sum, size) => sum + size);
    assert.ok(bytes < FIRST_VIEW_BYTES, `${bytes} bytes`);
    if (visit === 0) t.diagnostic(`first view: ${bytes} bytes in ${sizes.length} responses`);
    warm.push(await firstView(page));
    await page.close();
  }
  report(t, "first view, new browser profile", cold);
  report(t, "first view, second visit", warm);
});

test("the first view over a slower link", async (t) => {
  const times = [];
  for (let visit = 0; visit < VISITS; visit++) {
    const page = await visitor(t);
    times.push(await firstView(page, `${setting("DISTANT")}explorer/`));
    assert.equal(await figure(page, "Signers"), "201 of 300");
    await page.close();
  }
  report(t, "first view, 40 ms and 50 Mbit/s", times);
});

test("40,000 rows scroll, sort and search with few elements", async (t) => {
  const page = await visitor(t);
  await firstView(page);
  await shoot(page, "full-overview");
  await timed(t, "list downloaded and verified", async () => {
    await page.getByRole("link", { name: "Providers", exact: true }).click();
    await sees(page, "40,000 of 40,000");
  });
  await shoot(page, "full-providers");

  const frames = await page.locator(".virtual").evaluate(async (list) => {
    const times = [];
    for (let frame = 0, last = performance.now(); frame < 200; frame++, last = performance.now()) {
      list.scrollTop += frame < 100 ? 120 : list.scrollHeight / 99;
      await new Promise(requestAnimationFrame);
      times.push(performance.now() - last);
    }
    return times;
  });
  report(t, "a frame while scrolling", frames);
  await providerRows(page).getByText("provider-39999").waitFor();
  assert.ok((await providerRows(page).count()) < 100);

  const sorts = [];
  for (const name of ["Name", "Failures", "Passing data", "Reward", "Score"]) {
    const sort = page.getByRole("button", { name }).evaluate(async (button: HTMLElement) => {
      const start = performance.now();
      button.click();
      await new Promise(requestAnimationFrame);
      return performance.now() - start;
    });
    sorts.push(await sort);
  }
  report(t, "a sort", sorts);
  assert.match(await providerRows(page).first().innerText(), /failed/);
  await page.getByRole("searchbox").fill("provider-3999");
  await sees(page, "11 of 40,000");
});

test("a grid of 300 auditors shows the 60 colluders", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}#/providers/7`);
  await settled(page);
  await timed(t, "reports downloaded and verified", async () => {
    await page.getByRole("button", { name: "Download and check" }).click();
    await sees(page, "answering only colluders");
  });
  assert.equal(await page.locator(".cells button.good").count(), 600);
  await shoot(page, "full-provider");
  await page.goto(`${PAGE}#/auditors`);
  await sees(page, "60 distrusted");
  await settled(page);
  await shoot(page, "full-auditors");
});

test("the grid comes unasked when batches leave out ended runs", async (t) => {
  const page = await visitor(t);
  await page.goto(`${PAGE}#/providers/7?epoch=1`);
  await sees(page, "answering only colluders");
  assert.equal(await page.locator(".cells button.good").count(), 600);
});

test("a large catalog's copies are counted in a sample, which says so", async (t) => {
  const page = await visitor(t);
  let bytes = 0;
  page.context().on("response", (response) => (bytes += Number(response.headers()["content-length"] ?? 0)));
  await page.goto(`${PAGE}#/items`);
  await timed(t, "sample downloaded and verified", async () => {
    await page.getByRole("button", { name: "Count copies" }).click();
    await sees(page, "A sample of 10,000 items");
  });
  t.diagnostic(`sample: ${bytes} bytes`);
  await shoot(page, "full-copies");
});
