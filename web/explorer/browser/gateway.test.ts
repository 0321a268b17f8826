// A visitor clicks on the files in a gateway's listing.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test, type TestContext } from "node:test";
import { PHONE, setting, shoot, visitor } from "./browser.js";

async function listing(t: TestContext) {
  const page = await visitor(t);
  await page.goto(setting("FOLDER"));
  return page;
}

for (const name of ["all.gz", "data.bin", "README", "paper.pdf"]) {
  test(`a click saves ${name}`, async (t) => {
    const page = await listing(t);
    const [saved] = await Promise.all([page.waitForEvent("download"), page.getByRole("link", { name }).click()]);
    assert.equal(await readFile(await saved.path(), "utf8"), `this is ${name}`);
  });
}

test("the listing fits a phone, at its own size", async (t) => {
  const page = await visitor(t, { viewport: PHONE, isMobile: true });
  await page.goto(setting("FOLDER"));
  await shoot(page, "phone-gateway");
  assert.deepEqual(await page.evaluate(() => [innerWidth, document.documentElement.scrollWidth]), [
    PHONE.width,
    PHONE.width,
  ]);
});

test("audio plays", async (t) => {
  const page = await listing(t);
  await page.getByRole("link", { name: "talk.wav" }).click();
  await page.waitForURL(/talk.wav/);
  const player = page.locator("video, audio");
  await player.evaluate((p: HTMLMediaElement) => p.play());
  assert.equal(await player.evaluate((p: HTMLMediaElement) => p.duration), 1);
});

for (const name of ["page.html", "drawing.svg"]) {
  test(`${name} is shown as text, and runs no script`, async (t) => {
    const page = await listing(t);
    await page.getByRole("link", { name }).click();
    await page.waitForURL(new RegExp(name));
    assert.match(await page.locator("pre").innerText(), /<script>alert/);
  });
}
