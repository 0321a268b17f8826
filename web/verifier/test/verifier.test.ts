import { bls12_381 } from "@noble/curves/bls12-381.js";
import assert from "node:assert/strict";
import { mkdtemp, readdir, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { decompress, KeyRing, sum } from "../src/crypto.js";
import { decodeHead } from "../src/head.js";
import { cutoff, hasFailed, parseGenesis, Refused, Site, Unavailable, Verifier, volatileMemory } from "../src/index.js";
import { folderMemory } from "../src/node.js";
import { flip, genesis, mirror, siteFile, verifierOf } from "./vectors.js";

const offering = (epoch: number) => mirror({ "v1/latest": siteFile(`v1/epochs/${epoch}/head`) });
const genesisText = new TextDecoder().decode(siteFile("v1/genesis.json"));

test("a verifier never goes back to an older epoch, even after a restart", async (t) => {
  const folder = await mkdtemp(join(tmpdir(), "verifier-"));
  t.after(() => rm(folder, { recursive: true }));
  const latest = (epoch: number) => verifierOf(offering(epoch), folderMemory(folder)).latest();
  for (const epoch of [2, 6, 6]) assert.equal((await latest(epoch)).epoch, epoch);
  await assert.rejects(latest(5), /older than epoch 6/);
  assert.equal((await latest(8)).epoch, 8);
  assert.deepEqual(await readdir(folder), ["8.head"]);
});

test("a slow call does not return an older epoch than one that overtook it", async () => {
  for (const remembered of [false, true]) {
    const memory = volatileMemory();
    if (remembered) await verifierOf(offering(6), memory).latest();
    const stale = offering(6);
    const charter = stale.charter.bind(stale);
    stale.charter = async (hash) => {
      assert.equal((await verifierOf(offering(8), memory).latest()).epoch, 8);
      return charter(hash);
    };
    await assert.rejects(verifierOf(stale, memory).latest(), /older than epoch 8/);
  }
});

test("an epoch that was asked for by number is not gone back from", async () => {
  const memory = volatileMemory();
  await verifierOf(mirror(), memory).at(6);
  await assert.rejects(verifierOf(offering(2), memory).latest(), /older than epoch 6/);
  assert.equal((await verifierOf(mirror(), memory).at(2)).epoch, 2);
});

test("an earlier epoch must have the charter that the remembered one gives it", async () => {
  const head = siteFile("v1/epochs/8/head");
  const { charter, charterSince } = decodeHead(head).header.terms;
  const memory = volatileMemory();
  await memory.raise({ epoch: 8, head: flip(head, Buffer.from(head).indexOf(Buffer.from(charter, "hex"))) });
  await assert.rejects(verifierOf(mirror(), memory).at(charterSince), /had been replaced/);
});

test("a site that gives a page for each path that it lacks is read as a mirror", async () => {
  const pages = new Site("http://mirror.invalid", {
    fetch: () => Promise.resolve(new Response("<!doctype html>", { headers: { "Content-Type": "text/html" } })),
  });
  const site = mirror();
  site.proof = pages.proof.bind(pages);
  assert.equal((await (await verifierOf(site).latest()).provider(0))?.id, 0);
});

test("stray files in the memory's folder are passed over", { timeout: 60_000 }, async (t) => {
  const folder = await mkdtemp(join(tmpdir(), "verifier-"));
  t.after(() => rm(folder, { recursive: true }));
  await folderMemory(folder).raise({ epoch: 3, head: Uint8Array.of(3) });
  for (const name of ["._3.head", "9 (copy).head", "007.head"]) await writeFile(join(folder, name), "");
  assert.deepEqual(await folderMemory(folder).load(), { epoch: 3, head: Uint8Array.of(3) });
});

test("racing writers leave the highest epoch", async (t) => {
  const folder = await mkdtemp(join(tmpdir(), "verifier-"));
  t.after(() => rm(folder, { recursive: true }));
  await Promise.all([3, 9, 1, 12, 7].map((epoch) => folderMemory(folder).raise({ epoch, head: Uint8Array.of(epoch) })));
  assert.deepEqual(await folderMemory(folder).load(), { epoch: 12, head: Uint8Array.of(12) });
});

test("a verdict that cannot be remembered is not used", async () => {
  const memory = { ...volatileMemory(), raise: () => Promise.reject(new Error("disk full")) };
  await assert.rejects(verifierOf(mirror(), memory).latest(), /disk full/);
});

test("a refused head does not raise the memory", async () => {
  const memory = volatileMemory();
  const head = siteFile("v1/latest");
  await assert.rejects(verifierOf(mirror({ "v1/latest": flip(head, head.length - 1) }), memory).latest(), Refused);
  assert.equal(await memory.load(), undefined);
});

test("a known root with a forged list of signers shows the signers that were checked", async () => {
  const memory = volatileMemory();
  const { signers } = await verifierOf(mirror(), memory).latest();
  const head = siteFile("v1/latest");
  const forged = flip(head, head.length - 49);
  assert.notDeepEqual(decodeHead(forged).certificate.signers, decodeHead(head).certificate.signers);
  assert.deepEqual((await verifierOf(mirror({ "v1/latest": forged }), memory).latest()).signers, signers);
});

test("what was remembered of one mesh vouches for nothing in another", async () => {
  const memory = volatileMemory();
  await verifierOf(offering(4), memory).latest();
  const other = parseGenesis(JSON.stringify({ ...(JSON.parse(genesisText) as object), name: "other" }));
  for (const epoch of [3, 4, 5]) await assert.rejects(new Verifier(other, offering(epoch), memory).latest(), Refused);
});

test("an old mesh stays refused once a later one is remembered, though its auditors go on", async () => {
  const remembering = async (epoch: number) => {
    const memory = volatileMemory();
    await memory.raise({ epoch, head: flip(siteFile(`v1/epochs/${epoch}/head`), 1) }); // under another mesh's ID
    return memory;
  };
  const later = await remembering(7);
  assert.ok(decodeHead(siteFile("v1/epochs/7/head")).header.terms.charterSince > genesis.schedule.firstEpoch);
  await assert.rejects(verifierOf(offering(8), later).latest(), /a later mesh/);
  await assert.rejects(verifierOf(mirror(), later).at(8), /a later mesh/);
  assert.equal((await later.load())?.epoch, 7);
  assert.equal((await verifierOf(offering(8), await remembering(1)).latest()).epoch, 8);
});

test("a genesis is refused if it is not the pinned one, or has unknown fields", () => {
  assert.equal(parseGenesis(genesisText, genesis.id).id, genesis.id);
  assert.throws(() => parseGenesis(genesisText.replace("auditor-0", "auditor-x"), genesis.id), /not the pinned one/);
  assert.throws(() => parseGenesis(genesisText.replace('"slots"', '"extra": 1, "slots"')), /unknown field "extra"/);
  for (const text of ["", "null", "[]", "{}", '{"version": 1}']) assert.throws(() => parseGenesis(text), Refused);
});

test("a genesis may leave out zeros and have upper-case hex", () => {
  const respelled = genesisText
    .replace('"id": 0,', "")
    .replace(genesis.catalog.root, genesis.catalog.root.toUpperCase());
  assert.equal(parseGenesis(respelled).id, genesis.id);
});

test("history follows the chain of roots, and ends where the server's does", async () => {
  const epochs = async (site: Site) => {
    const verifier = verifierOf(site);
    return (await verifier.before(await verifier.at(4), 10)).map((verdict) => verdict.epoch);
  };
  assert.deepEqual(await epochs(mirror()), [3, 2, 1]);
  assert.deepEqual(await epochs(mirror({ "v1/epochs/2/head": undefined })), [3]);
  await assert.rejects(epochs(mirror({ "v1/epochs/2/head": flip(siteFile("v1/epochs/2/head"), 80) })), Refused);
});

test("a verdict is late after an epoch and a slot", async () => {
  const verdict = await verifierOf(mirror()).at(1);
  const closed = cutoff(genesis.schedule, 1);
  assert.equal(closed, 1_800_000_000_000 + 3_600_000 + 8000);
  assert.deepEqual(
    [3_960_000, 3_960_001].map((age) => verdict.isLate(closed + age)),
    [false, true],
  );
});

test("grids and totals add up to the rows that the auditors signed", async () => {
  for (const epoch of [2, 3, 8]) {
    const verdict = await verifierOf(mirror()).at(epoch);
    const [reports, providers, totals] = await Promise.all([verdict.reports(), verdict.providers(), verdict.totals()]);
    for (const row of providers) {
      const cells = verdict
        .grid(reports, row)
        .flat()
        .filter((cell) => typeof cell !== "string");
      const total = (field: keyof (typeof cells)[number]) => cells.reduce((n, cell) => n + cell[field], 0);
      assert.deepEqual(
        [total("passes"), total("silences"), total("badData")],
        [row.challenges - row.silences - row.badData, row.silences, row.badData],
      );
    }
    assert.ok(totals);
    assert.equal(totals.standings.passing, providers.filter((row) => !hasFailed(row.standing)).length);
    assert.equal(
      totals.challenges,
      providers.reduce((n, row) => n + row.challenges, 0),
    );
    assert.equal(
      totals.passingBytes,
      providers.reduce((n, row) => n + row.passingBytes, 0n),
    );
    assert.equal(totals.storageShare + totals.jobShare + verdict.header.unallocated, 1e12);
  }
});

test("a mirror with any damaged file is refused or gives the true answer", async () => {
  const ask = async (replace = {}) => {
    const verdict = await verifierOf(mirror(replace), memory).latest();
    const item = await verdict.item(lost.item);
    return [
      item,
      await verdict.provider("provider-17"),
      await verdict.ask({ kind: "observation", auditor: 2, slot: 4, target: 3 }),
    ];
  };
  const memory = volatileMemory();
  const [lost = assert.fail()] = await (await verifierOf(offering(2), memory).latest()).findings();
  const latest = { "v1/latest": siteFile("v1/epochs/2/head") };
  const truth = await ask(latest);
  for (const path of ["v1/epochs/2/table", "v1/epochs/2/inputs", "v1/catalog/1"]) {
    const file = siteFile(path);
    let refusals = 0;
    for (let i = 0; i < file.length; i += 61) {
      const answers = await ask({ ...latest, [path]: flip(file, i) }).catch((error: unknown) => {
        assert.ok(error instanceof Refused || error instanceof Unavailable, `${path}, byte ${i}: ${String(error)}`);
        refusals++;
      });
      if (answers) assert.deepEqual(answers, truth);
    }
    assert.ok(refusals > 0, path);
  }
});

test("an endless response is cut off", async () => {
  const endless = () => new ReadableStream({ pull: (stream) => stream.enqueue(new Uint8Array(1000)) });
  const site = new Site("http://mirror.invalid", { fetch: () => Promise.resolve(new Response(endless())) });
  await assert.rejects(verifierOf(site).latest(), /more than 4608 bytes/);
});

test("keys decompress as the library's checked decoder has them", () => {
  const { Point } = bls12_381.G2;
  for (let i = 0, point = Point.BASE; i < 50; i++, point = point.double().add(Point.BASE)) {
    for (const key of [point.toHex(), point.negate().toHex()]) assert.ok(decompress(key).equals(Point.fromHex(key)));
  }
});

test("keys that cancel out accept nothing", () => {
  const { BASE } = bls12_381.G2.Point;
  assert.ok(!new KeyRing().verify([BASE.toHex(), BASE.negate().toHex()], sum("digest"), "c0".padEnd(96, "0")));
});
