// The rows of a verdict's table (protocol.md, "Tables"). Names, URLs and payees in them are chosen by others.

import { MAX_AUDITORS, MAX_NAME, MAX_URL } from "./charter.js";
import { at, check } from "./errors.js";
import { numberField, readFields } from "./fields.js";
import type { Row } from "./merkle.js";
import { decode, type Reader } from "./wire.js";

/** Scores, trust, weights and agreement are out of this. */
export const UNIT = 1e6;
/** Shares of the reward are out of this. */
export const WHOLE = 1e12;

/** The standings that the auditors' reports can give. */
const AUDIT_STANDINGS = ["unproven", "passing", "failed-rate", "failed-runs", "failed-shut-out", "retired"] as const;
/** The last two come from the archive's inspections. */
export const STANDINGS = [...AUDIT_STANDINGS, "failed-inspection", "failed-downloads"] as const;
const INSPECTION_KINDS = [undefined, "keeping", "serving", "whole"] as const;
const DOUBTS = ["none", "over-accuses", "covers", "absent", "idle", "forked"] as const;

export type Standing = (typeof STANDINGS)[number];
export type ProviderRow = ReturnType<typeof decodeProvider>;
export type Inspection = ReturnType<typeof readInspection>;
export type AuditorRow = ReturnType<typeof decodeAuditor>;
export type Finding = ReturnType<typeof decodeFinding> & { unavailable?: true };
export type WrongJob = ReturnType<typeof decodeWrongJob>;
export type Coverage = ReturnType<typeof decodeCoverage>;
export type Totals = ReturnType<typeof decodeTotals>;

export const hasFailed = (standing: Standing): boolean => standing.startsWith("failed");

function versioned<T>(row: Row, read: (r: Reader) => T): T {
  return decode(row.value, (r) => {
    r.version();
    return read(r);
  });
}

export const decodeID = (bytes: Uint8Array): number => decode(bytes, (r) => r.bigEndian(4));

function readID(r: Reader, row: Row): number {
  const id = r.uint32();
  check(id === decodeID(row.key), "a row is under another's key");
  return id;
}

function readFlags(r: Reader) {
  const flags = r.uint(31);
  const disputed = (flags & 4) > 0;
  // `contested` is the earlier name of `disputed`.
  return {
    stock: (flags & 1) > 0,
    runsJobs: (flags & 2) > 0,
    disputed,
    contested: disputed,
    unverified: (flags & 8) > 0,
    inspected: (flags & 16) > 0,
  };
}

export function decodeProvider(row: Row) {
  return versioned(row, (r) => {
    const { inspected, ...provider } = readProvider(r, row);
    check(inspected || AUDIT_STANDINGS.some((s) => s === provider.standing), "a row's standing needs an inspection");
    return { ...provider, ...(inspected && { inspection: readInspection(r) }) };
  });
}

/** What the archive's conviction, or a limit on downloads, has done to a row. */
function readInspection(r: Reader) {
  const failed = INSPECTION_KINDS[r.uint(INSPECTION_KINDS.length - 1)];
  const inspection = {
    ...(failed && { failed }),
    lastPassed: r.uint(),
    forfeit: r.uint(WHOLE),
    limitedSince: r.uint(),
    cutPercent: r.uint(100),
    cut: r.uint(WHOLE),
    auditStanding: r.oneOf(AUDIT_STANDINGS, "standing"),
    auditDisputed: r.bool(),
    auditUnverified: r.bool(),
    auditPassingBytes: r.bigint(),
  };
  check(failed !== undefined || inspection.cutPercent > 0, "an inspection with no penalty must be left out");
  return inspection;
}

function readProvider(r: Reader, row: Row) {
  return {
    id: readID(r, row),
    name: r.text(MAX_NAME),
    url: r.text(MAX_URL),
    payee: r.text(MAX_URL),
    key: r.hex(),
    ...readFlags(r),
    standing: r.oneOf(STANDINGS, "standing"),
    failedEpochs: r.uint32(),
    barredUntil: r.uint(),
    score: r.uint(UNIT),
    share: r.uint(WHOLE),
    passingBytes: r.bigint(),
    jobs: r.uint32(),
    lost: r.uint32(),
    suspect: r.uint32(),
    shutOutBy: r.uint32(),
    reporters: r.uint32(),
    accusers: r.uint32(),
    challenges: r.uint(),
    silences: r.uint(),
    badData: r.uint(),
    harshChallenges: r.uint(),
    harshFailures: r.uint(),
    endedRuns: r.uint(),
    plannedRuns: r.uint(),
    firstRun: r.uint32(),
    runs: r.uint32(),
  };
}

export function decodeAuditor(row: Row) {
  return versioned(row, (r) => ({
    id: readID(r, row),
    name: r.text(MAX_NAME),
    trust: r.uint(UNIT),
    weight: r.uint(UNIT),
    agreement: r.uint(UNIT),
    doubt: r.oneOf(DOUBTS, "doubt"),
    slots: r.uint32(),
    accused: r.uint32(),
    forkedAt: r.uint(),
  }));
}

/** Rows of "placements". One that "unavailable" has too fails as a lost copy does, but met only silence. */
export function decodeFindings(placements: Row[], unavailable: Row[]): Finding[] {
  const silent = new Set(unavailable.map((row) => row.key.join()));
  return placements.map((row) => {
    const finding = decodeFinding(row);
    return finding.lost && silent.has(row.key.join()) ? { ...finding, lost: false, unavailable: true } : finding;
  });
}

/** A copy that is confirmed to fail, or else suspect. */
function decodeFinding(row: Row) {
  const copy = decode(row.key, (r) => ({ item: r.hex(), provider: r.bigEndian(4) }));
  const finding = versioned(row, (r) => ({
    lost: r.bool(),
    since: r.uint(),
    confirmers: r.uint32(),
    size: r.uint(),
    offset: r.uint(),
    length: r.uint(4096),
  }));
  check(
    finding.length > 0 && finding.offset + finding.length <= finding.size,
    "a finding's range is not within its item",
  );
  return { ...copy, ...finding };
}

export function decodeWrongJob(row: Row) {
  return versioned(row, (r) => ({
    caught: r.uint(),
    outUntil: r.uint(),
    confirmers: r.uint32(),
    record: decode(r.bytes(), readOnlyRecord),
  }));
}

/** The required fields of a tagged job that this verifier knows. The first of a program has its features. */
const KNOWN_JOB_FIELDS = { program: [1], job: [], result: [] } satisfies Record<string, number[]>;

/** Before tagged fields, a program's features lay above its memory limit, in one number. */
function readProgram(r: Reader, tagged: boolean) {
  r.fixed(8); // the start of the client's key
  const [module, memory, outputBytes] = [r.hex(), r.uint(), r.uint()];
  const features = tagged
    ? numberField(readFields(r, "job's program", KNOWN_JOB_FIELDS.program), 1)
    : Math.floor(memory / 2 ** 40);
  return {
    module,
    memoryBytes: tagged ? memory : memory % 2 ** 40,
    outputBytes,
    ...(features > 0 && { features }),
    ...(tagged && { tagged }),
  };
}

function readOnlyRecord(r: Reader) {
  const tagged = r.version(2) === 2;
  check(r.uint() === 1 && r.uint() === Number(tagged), "a wrong job must have exactly one record");
  const program = readProgram(r, tagged);
  const job = {
    epoch: r.uint(2 ** 62),
    provider: r.uint32(),
    input: r.hex(),
    inputSize: r.uint(),
    args: r.list(256, () => r.text(255)),
  };
  r.fixed(4); // the nonce
  if (tagged) readFields(r, "job", KNOWN_JOB_FIELDS.job);
  const result = r.hex(16);
  if (tagged) readFields(r, "job's result", KNOWN_JOB_FIELDS.result);
  return {
    ...program,
    ...job,
    result,
    providerSignature: r.hex(64),
    due: job.epoch + r.uint(32),
    clientSignature: r.hex(64),
  };
}

/** Sums over all providers, which spare a reader the whole table. */
export function decodeTotals(row: Row) {
  const counts = (r: Reader, length: number) => {
    check(r.uint() === length, "the totals have a list of the wrong length");
    return Array.from({ length }, () => r.uint());
  };
  const byStanding = (list: number[]) =>
    Object.fromEntries(AUDIT_STANDINGS.map((standing, i) => [standing, at(list, i, "standing")])) as Record<
      (typeof AUDIT_STANDINGS)[number],
      number
    >;
  const byArchive = (r: Reader) => {
    const [failedInspection, failedDownloads] = [r.uint(), r.uint()];
    check(failedInspection + failedDownloads > 0, "two counts of 0 must be left out");
    return {
      ...(failedInspection > 0 && { failedInspection }),
      ...(failedDownloads > 0 && { failedDownloads }),
    };
  };
  const totals = versioned(row, (r) => ({
    standings: byStanding(counts(r, AUDIT_STANDINGS.length)),
    disputed: r.uint(),
    copies: r.uint(),
    passingCopies: r.uint(),
    lost: r.uint(),
    suspect: r.uint(),
    passingBytes: r.bigint(),
    challenges: r.uint(),
    failures: r.uint(),
    jobs: r.uint(),
    storageShare: r.uint(WHOLE),
    jobShare: r.uint(WHOLE),
    /** Providers by score, in equal bands from 0 to 1. */
    scores: counts(r, 20),
    ...(r.left > 0 && byArchive(r)),
  }));
  return { ...totals, contested: totals.disputed };
}

/** How much of its epoch's plan a verdict rests on. */
export function decodeCoverage(row: Row) {
  return versioned(row, (r) => ({
    providers: r.uint(),
    verified: r.uint(),
    planned: r.uint(),
    made: r.uint(),
    held: r.uint(WHOLE),
    cutOff: r.list(MAX_AUDITORS, () => r.uint32()),
  }));
}

/** A provider's pay for jobs, while the input of one is not served. */
export interface JobPay {
  /** What this epoch's jobs earned, of WHOLE. */
  share: number;
  /** How many are held, of this epoch and earlier ones. */
  jobs: number;
  /** What earlier verdicts held is never paid. */
  forfeits: boolean;
}

export const decodeJobPay = (row: Row): JobPay =>
  versioned(row, (r) => ({ share: r.uint(WHOLE), jobs: r.uint32(), forfeits: r.bool() }));

/** How much of its epoch a verdict pays storage for, from rules 7 on. */
export interface Seen {
  /** A bit for each slot in which over three-fifths of the auditors had no break. */
  slots: number;
  /** The part of WHOLE that is for storage in those slots. */
  budget: number;
  /** The part for the other slots, of which a range of epochs pays each provider some of its slice. */
  unseen: number;
  /** The bytes of all providers, by which both parts are cut into slices. */
  bytes: bigint;
}

export const decodeSeen = (row: Row): Seen =>
  versioned(row, (r) => {
    const [slots, budget] = [r.uint(0xffff), r.uint(WHOLE)];
    return { slots, budget, unseen: r.uint(WHOLE - budget), bytes: r.bigint() };
  });

/** How a provider's share came about, from rules 7 on. */
export interface Earned {
  /** What an unverified or disputed provider served of its challenges, of UNIT. */
  served: number;
  /** The part of its share that is for jobs. */
  jobShare: number;
  /** Earlier pay for jobs that was taken back out of its pay for storage. */
  deducted: number;
  /** The bytes that it has a slice for, if the auditors give it no passing bytes. */
  failedBytes: bigint;
}

/** The section "earned" has no row where all numbers are 0. */
export const decodeEarned = (row?: Row): Earned =>
  row
    ? versioned(row, (r) => ({
        served: r.uint(UNIT),
        jobShare: r.uint(WHOLE),
        deducted: r.uint(WHOLE),
        failedBytes: r.bigint(),
      }))
    : { served: 0, jobShare: 0, deducted: 0, failedBytes: 0n };

/** An earlier payee of a provider, from rules 7 on. */
export interface FormerPayee {
  payee: string;
  /** What the verdict pays it for jobs that ran in its time. That is a part of the held job pay, or else of the row's share. */
  share: number;
}

export const decodeFormerPayee = (row: Row): FormerPayee =>
  versioned(row, (r) => ({ payee: r.text(MAX_URL), share: r.uint(WHOLE) }));

/** A row of the sections "held", "copies" and "postponed", which have none for 0. */
export const decodeNumber = (row?: Row): number => (row ? versioned(row, (r) => r.uint()) : 0);
