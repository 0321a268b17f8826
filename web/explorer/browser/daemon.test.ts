// The page of a provider's daemon. e2e/archive/care_test.go starts the daemon, which has just shrunk.

import assert from "node:assert/strict";
import { test } from "node:test";
import { percent } from "../src/format.js";
import { card, DESKTOP, figure, PHONE, run, sees, setting, settled, shoot, visitor } from "./browser.js";

for (const [device, viewport] of Object.entries({ desktop: DESKTOP, phone: PHONE })) {
  test(`the daemon's page fits a ${device}, and shows names as text`, async (t) => {
    const page = await visitor(t, { viewport, colorScheme: device === "phone" ? "dark" : "light" });
    await page.goto(`${setting("PAGE")}?budget=2500.00`);
    await settled(page);
    await shoot(page, `${device}-daemon`);
    assert.equal(await figure(page, "Address"), "Can be reached");
    assert.match(await figure(page, "Space"), / of 125 kB$/);
    await sees(page, '<img src=x onerror="alert(1)">');
    assert.equal(await page.locator("img").count(), 0);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), viewport.width);
  });
}

test("a volunteer can choose a range of epochs", async (t) => {
  const page = await visitor(t);
  await page.goto(setting("PAGE"));
  const choose = async (from: string, to: string) => {
    await page.getByLabel("From epoch").fill(from);
    await page.getByLabel("to epoch").fill(to);
    await page.getByRole("textbox").fill("1000.000000");
    await page.getByRole("button").click();
  };
  await choose("3", "2");
  await sees(page, "the earlier one first");
  await choose("2", "10");
  await sees(page, "--from 2 --to 10");
  const shown = await card(page, "Earnings").innerText();
  const printed = await run(`${/auditmesh rewards .*/.exec(shown)?.[0] ?? assert.fail(shown)} --json`);
  assert.equal(
    /(\S+) paid,/.exec(shown)?.[1],
    (JSON.parse(printed) as { payments: { amount: string }[] }).payments[0]?.amount,
  );
});

test("a reload keeps what is being typed", async (t) => {
  const page = await visitor(t);
  await page.goto(`${setting("PAGE")}?budget=5`);
  await page.getByLabel("From epoch").fill("2");
  await page.getByRole("textbox").fill("10");
  await page.reload();
  await page.keyboard.type("00.00");
  await page.getByRole("button").click();
  await sees(page, /--from 2 --to \d+ --budget 1000.00/);
  await page.goto(`${setting("PAGE")}?budget=5`);
  assert.equal(await page.getByRole("textbox").inputValue(), "5");
});

test("its earnings are those of rewards, and of the explorer", async (t) => {
  const page = await visitor(t);
  await page.goto(setting("PAGE"));
  await page.getByRole("textbox").fill("1000.000000");
  await page.getByRole("button").click();
  await sees(page, "To check it");
  const shown = await card(page, "Earnings").innerText();
  const found = (pattern: RegExp) => pattern.exec(shown)?.[1] ?? assert.fail(shown);

  const rewards = async (flags = "") => {
    const printed = await run(`${found(/(auditmesh rewards .*)/)} --json ${flags}`);
    return JSON.parse(printed) as { payments: { amount: string }[]; held: string };
  };
  const slip = await rewards();
  assert.deepEqual([found(/(\S+) paid,/), found(/paid, and (\S+) held/)], [slip.payments[0]?.amount, slip.held]);

  await page.goto(`${setting("AUDITOR")}/explorer/#/providers/${setting("PROVIDER")}?epoch=${found(/--to (\d+)/)}`);
  const explored = await figure(page, "Earnings");
  // Each settles held pay by the newest verdict that it has, and the explorer's may be earlier or later.
  if (/is held|also settles/.test(await card(page, "Earnings").innerText())) return;
  const [paid, held] = [found(/(\S+%)/), /Another (\S+%) is held/.exec(shown)?.[1]];
  if (held === undefined) {
    assert.equal(explored, paid);
  } else {
    const [gain, rounding] = [parseFloat(explored) - parseFloat(paid), 0.15];
    assert.ok(gain >= 0 && gain <= parseFloat(held) + rounding, `${explored} after ${paid} paid and ${held} held`);
    const settledSlip = await rewards(`--server ${setting("AUDITOR")} --only`);
    assert.equal(explored, percent(Number(settledSlip.payments[0]?.amount), 1000));
  }
});
