// What can be asked of a verdict, and how proved rows answer it (protocol.md, "Proofs").

import type { Listing } from "./catalog.js";
import { check, Refused } from "./errors.js";
import type { Header } from "./head.js";
import type { Fork, Reported } from "./inputs.js";
import type { Query, Row } from "./merkle.js";
import { type RunResult, Series } from "./results.js";
import * as rows from "./rows.js";
import { type Extent, layoutsOf, type ProveRecord, stripeOf } from "./stripes.js";
import type { SectionName } from "./table.js";
import { encode, fromHex, type Hex, toHex, utf8 } from "./wire.js";

/** What one auditor reported in one slot. */
export interface Report {
  auditor: number;
  slot: number;
  /** Set if the auditor signed two versions of a slot, so that none of its reports count. */
  fork?: Fork;
  batch?: Hex;
  catalog: number;
  /** The batch numbers its runs by another catalog version, so it cannot be matched to a provider. */
  otherPlan: boolean;
  runs: RunResult[];
}

export type CopyStatus =
  "lost" | "unavailable" | "disputed" | "provider-failed" | "copying" | "unproven" | "suspect" | "passing";

export interface Item {
  id: Hex;
  size: number;
  /** `largeLoss` is the epoch since which all of the provider's copies are suspect. */
  holders: {
    status: CopyStatus;
    provider: rows.ProviderRow;
    due: number;
    finding?: rows.Finding;
    largeLoss?: number;
  }[];
  /** Where the item lies in stripes, if it does, and those stripes. The question `item` proves neither. */
  layouts?: Extent[][];
  stripes?: Stripe[];
}

/** A stripe, with the verdict on each shard. With the `code` "32-of-80", any 32 of its 80 shards give all of it. */
export interface Stripe {
  id: Hex;
  code: string;
  length: number;
  contents: Hex;
  shards: Item[];
}

/** How many of an item's stripes the answer to `location` has. */
const LOCATION_STRIPES = 4;

/** A field that the question asks for is missing only if it is proved absent. */
export interface Answer {
  provider?: rows.ProviderRow;
  auditor?: rows.AuditorRow;
  item?: Item;
  stripe?: Stripe;
  /** The value of one of the catalog's typed records. */
  record?: Hex;
  wrongJobs?: rows.WrongJob[];
  report?: Report;
  totals?: rows.Totals;
  coverage?: rows.Coverage;
  /** How the provider's share came about, or what of it waits, and its copies. Rules 1 and 2 give no account. */
  account?: { held: number; copies: number; jobPay?: rows.JobPay; seen?: rows.Seen; earned?: rows.Earned };
}

export type Question =
  | { kind: "totals" | "coverage" }
  | { kind: "provider" | "auditor" | "wrong-jobs" | "account"; id: number }
  | { kind: "name"; name: string }
  | { kind: "item" | "record" | "layout" | "location" | "stripe"; id: Hex }
  | { kind: "observation" | "run"; auditor: number; slot: number; target: number };

/** Proved facts about one verdict. A server's proof supplies them, or else ranges of its files. */
export interface Facts {
  query(section: SectionName, query: Query): Promise<Row[]>;
  listing(id: Hex): Promise<Listing | undefined>;
  record(key: Hex): Promise<Uint8Array | undefined>;
  recordPath: ProveRecord;
  /** What an auditor reported for each slot up to `last`. */
  reports(auditor: number, last: number): Promise<Reported[]>;
}

/** The question as it is written in a URL and in evidence files. */
export function formatQuestion(q: Question): string {
  const value =
    "id" in q ? String(q.id) : "name" in q ? q.name : "slot" in q ? `${q.auditor}.${q.slot}.${q.target}` : "";
  return new URLSearchParams({ [q.kind]: value }).toString();
}

export function parseQuestion(text: string): Question {
  const [pair, ...more] = new URLSearchParams(text);
  check(pair && more.length === 0, "expected one question");
  const [kind, value] = pair;
  const number = (digits = "") => {
    check(/^\d+$/.test(digits) && Number(digits) < 2 ** 32, `"${digits}" is not a number below 2^32`);
    return Number(digits);
  };
  switch (kind) {
    case "totals":
    case "coverage":
      check(value === "", `the question for ${kind} takes no value`);
      return { kind };
    case "provider":
    case "auditor":
    case "wrong-jobs":
    case "account":
      return { kind, id: number(value) };
    case "name":
      return { kind, name: value };
    case "item":
    case "record":
    case "layout":
    case "location":
    case "stripe":
      return { kind, id: value };
    case "observation":
    case "run": {
      const [auditor, slot, target, extra] = value.split(".");
      check(extra === undefined, "expected AUDITOR.SLOT.NUMBER");
      return { kind, auditor: number(auditor), slot: number(slot), target: number(target) };
    }
    default:
      throw new Refused(`"${kind}" is not a question`);
  }
}

export async function answerFrom(facts: Facts, header: Header, q: Question): Promise<Answer> {
  switch (q.kind) {
    case "totals": {
      const [row] = await facts.query("totals", { key: utf8("totals") });
      return { totals: row && rows.decodeTotals(row) };
    }
    case "coverage": {
      const [row] = await facts.query("coverage", { key: utf8("coverage") });
      return { coverage: row && rows.decodeCoverage(row) };
    }
    case "account": {
      if (!header.sections.some(({ name }) => name === "coverage")) return {};
      const [held] = await facts.query("held", { key: encode.be32(q.id) });
      const [copies] = await facts.query("copies", { key: encode.be32(q.id) });
      const [jobPay] = await facts.query("job pay", { key: encode.be32(q.id) });
      const [seen] = await facts.query("seen", { key: utf8("seen") });
      const [earned] = await facts.query("earned", { key: encode.be32(q.id) });
      return {
        account: {
          held: rows.decodeNumber(held),
          copies: rows.decodeNumber(copies),
          ...(jobPay && { jobPay: rows.decodeJobPay(jobPay) }),
          ...(seen && { seen: rows.decodeSeen(seen), earned: rows.decodeEarned(earned) }),
        },
      };
    }
    case "provider":
      return { provider: await provider(facts, q.id) };
    case "name": {
      const [row] = await facts.query("names", { key: utf8(q.name) });
      return { provider: row && (await listedProvider(facts, rows.decodeID(row.value))) };
    }
    case "auditor": {
      const [row] = await facts.query("auditors", { key: encode.be32(q.id) });
      return { auditor: row && rows.decodeAuditor(row) };
    }
    case "wrong-jobs": {
      const found = await facts.query("wrong jobs", { key: encode.be32(q.id), prefix: true });
      return { wrongJobs: found.length > 0 ? found.map(rows.decodeWrongJob) : undefined };
    }
    case "item":
      return { item: await item(facts, header, q.id) };
    case "layout":
      return { item: await located(facts, header, q.id, 0) };
    case "location":
      return { item: await located(facts, header, q.id, LOCATION_STRIPES) };
    case "stripe":
      return { stripe: await stripe(facts, header, q.id) };
    case "record": {
      const value = await facts.record(q.id);
      return { record: value && toHex(value) };
    }
    case "observation": {
      const row = await provider(facts, q.target);
      return {
        provider: row,
        report: await report(facts, q, { firstRun: row?.firstRun ?? 0, runs: row?.runs ?? 0, plan: header.plan }),
      };
    }
    case "run":
      return { report: await report(facts, q, { firstRun: q.target, runs: 1 }) };
  }
}

async function provider(facts: Facts, id: number): Promise<rows.ProviderRow | undefined> {
  const [row] = await facts.query("providers", { key: encode.be32(id) });
  return row && rows.decodeProvider(row);
}

async function listedProvider(facts: Facts, id: number): Promise<rows.ProviderRow> {
  const row = await provider(facts, id);
  check(row, `the verdict lacks provider ${id}`);
  return row;
}

/** Returns an item with its layouts, and with the first `most` of their stripes. */
async function located(facts: Facts, header: Header, id: Hex, most: number): Promise<Item | undefined> {
  const found = await item(facts, header, id);
  const layouts = found ? await layoutsOf(facts.recordPath, id, found.size) : [];
  if (!found || layouts.length === 0) return found;
  const stripes = [];
  for (const named of stripeIDs(layouts).slice(0, most)) {
    const listed = await stripe(facts, header, named);
    if (listed) stripes.push(listed);
  }
  return { ...found, layouts, ...(stripes.length > 0 && { stripes }) };
}

export const stripeIDs = (layouts: Extent[][]): Hex[] => [...new Set(layouts.flat().map((extent) => extent.stripe))];

async function stripe(facts: Facts, header: Header, id: Hex): Promise<Stripe | undefined> {
  const listed = await stripeOf(facts.recordPath, id);
  if (!listed) return undefined;
  const { k, n, length, contents, shardSize: size } = listed;
  const shards = listed.shards.map(async (shard) => {
    const listing = await facts.listing(shard);
    return listing?.size === size ? judge(facts, header, shard, listing) : { id: shard, size, holders: [] };
  });
  return { id, code: `${k}-of-${n}`, length, contents, shards: await Promise.all(shards) };
}

/** Counts the shards that have a passing holder. */
export const passingShards = ({ shards }: Stripe): number =>
  shards.filter(({ holders }) => holders.some(({ status }) => status === "passing" || status === "suspect")).length;

/**
 * How many more shards can fail in the weakest stripe of the item's best layout. It is negative if too few pass, and
 * undefined if the item does not have all the stripes of any layout.
 */
export function marginOf({ layouts = [], stripes = [] }: Item): number | undefined {
  const margins = new Map(stripes.map((each) => [each.id, passingShards(each) - parseInt(each.code)]));
  const least = (layout: Extent[]) => Math.min(...layout.map((extent) => margins.get(extent.stripe) ?? -Infinity));
  const best = Math.max(...layouts.map(least));
  return Number.isFinite(best) ? best : undefined;
}

async function item(facts: Facts, header: Header, id: Hex): Promise<Item | undefined> {
  const listing = await facts.listing(id);
  return listing && judge(facts, header, id, listing);
}

async function judge(facts: Facts, { epoch }: Header, id: Hex, listing: Listing): Promise<Item> {
  const copies = { key: fromHex(id), prefix: true };
  const findings = rows.decodeFindings(
    await facts.query("placements", copies),
    await facts.query("unavailable", copies),
  );
  const holders = listing.holders.map(async ({ provider: holder, due: listed }) => {
    const due = await dueEpoch(facts, listed);
    const row = await listedProvider(facts, holder);
    const finding = findings.find((candidate) => candidate.provider === holder);
    const [large] = await facts.query("large losses", { key: encode.be32(holder) });
    const copy = { provider: row, due, finding, ...(large && { largeLoss: rows.decodeNumber(large) }) };
    return { status: copyStatus(copy, epoch), ...copy };
  });
  return { id, size: listing.size, holders: await Promise.all(holders) };
}

/** A verdict postpones the due epoch that the catalog lists if its change took force late. */
async function dueEpoch(facts: Facts, listed: number): Promise<number> {
  if (listed === 0) return 0;
  const key = new DataView(new ArrayBuffer(8));
  key.setBigUint64(0, BigInt(listed));
  const [row] = await facts.query("postponed", { key: new Uint8Array(key.buffer) });
  return Math.max(listed, rows.decodeNumber(row));
}

export function copyStatus(
  { provider: { standing, disputed }, due, finding, largeLoss }: Omit<Item["holders"][number], "status">,
  epoch: number,
): CopyStatus {
  if (finding?.lost) return "lost";
  if (finding?.unavailable) return "unavailable";
  if (disputed) return "disputed";
  if (rows.hasFailed(standing)) return "provider-failed";
  if (due > epoch) return "copying";
  if (standing !== "passing") return "unproven";
  return finding || largeLoss ? "suspect" : "passing";
}

async function report(
  facts: Facts,
  { auditor, slot }: { auditor: number; slot: number },
  wanted: { firstRun: number; runs: number; plan?: number },
): Promise<Report | undefined> {
  check(Number.isInteger(slot) && slot >= 0 && slot < 256, `${slot} is not a slot`);
  const earlier = await facts.reports(auditor, slot);
  const { batch, fork } = earlier.pop() ?? {};
  if (!batch) return fork && { auditor, slot, fork, catalog: 0, otherPlan: false, runs: [] };
  const series = new Series();
  for (const reported of earlier) if (reported.batch) series.read(reported.batch);
  const otherPlan = wanted.plan !== undefined && wanted.plan !== batch.catalog;
  return {
    auditor,
    slot,
    batch: batch.id,
    catalog: batch.catalog,
    otherPlan,
    runs: series.read(batch, wanted.firstRun, otherPlan ? 0 : wanted.runs),
  };
}
