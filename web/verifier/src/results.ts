// What each run met in a slot (protocol.md, "Results" and "Reading a result").

import type { Batch } from "./batch.js";
import { check } from "./errors.js";
import { checkRising, Reader } from "./wire.js";

/** What one run saw in one slot: some passes, and then perhaps the failure that ended it. */
export interface RunResult {
  run: number;
  passes: number;
  end: "not asked" | "no answer" | "bad data";
}

const ENDS = ["not asked", undefined, "no answer", "bad data"] as const;

/** The runs from `start` up to `end`, which is not one of them. */
interface Stretch {
  start: number;
  end: number;
  code: number;
}

function readNumbers(r: Reader, most: number): number[] {
  const count = r.uint(most);
  const shift = r.uint(22);
  const data = r.bytes();
  let offset = 0;
  const bit = () => {
    const byte = data[offset >> 3];
    check(byte !== undefined, "Rice-coded numbers end early");
    return (byte >> (offset++ & 7)) & 1;
  };

  const numbers = [];
  while (numbers.length < count) {
    let number = 0;
    while (bit() === 0) number += 1 << shift;
    for (let i = 0; i < shift; i++) number += bit() << i;
    numbers.push(number);
  }
  check(8 * data.length - offset < 8, "Rice-coded numbers have a byte left over");
  while (offset & 7) check(bit() === 0, "Rice-coded numbers have a bit left over");
  return numbers;
}

/** Reads a set of rising positions below a limit. */
export function readSet(r: Reader, limit: number): number[] {
  let last = -1;
  const positions = readNumbers(r, limit).map((gap) => (last += gap + 1));
  check(last < limit, "a set has a position past its limit");
  return positions;
}

function readCode(r: Reader): number {
  const code = r.uint(4 * 127 + 3);
  check(ENDS[code % 4], "a result has an unknown end");
  return code;
}

function readGroup(r: Reader, runs: number): { code: number; stretches: Stretch[] } {
  const code = readCode(r);
  const [skips, lengths] = [readNumbers(r, runs), readNumbers(r, runs)];
  check(skips.length === lengths.length, "a group's skips and lengths differ in number");
  let end = -1;
  const stretches = skips.map((skip, i) => {
    const start = end + 1 + skip;
    end = start + (lengths[i] ?? 0) + 1;
    return { start, end, code };
  });
  check(end <= runs, "a group has a run past the last");
  return { code, stretches };
}

/** Counts the runs that are in any of the stretches. */
function covered(stretches: Stretch[]): number {
  let [total, reached] = [0, 0];
  for (const { start, end } of [...stretches].sort((a, b) => a.start - b.start)) {
    total += Math.max(0, end - Math.max(start, reached));
    reached = Math.max(reached, end);
  }
  return total;
}

/** Reads the results at the start of a batch's body. */
export function readResults(r: Reader) {
  const runs = r.uint(2 ** 22);
  const usual = readCode(r);
  check(usual % 4 === 0, "the usual result is a failure");
  const ended = r.uint();
  const groups = r.list(512, () => readGroup(r, runs));
  checkRising(groups, (a, b) => a.code - b.code, "groups of results");
  check(!groups.some(({ code }) => code === usual), "a group has the usual result");
  const listed = groups.flatMap((group) => group.stretches);
  const listedRuns = listed.reduce((total, { start, end }) => total + end - start, 0);
  check(covered(listed) === listedRuns, "a run has two results");
  check(ended <= runs - listedRuns, "more runs have ended than are unlisted");
  return { runs, usual, ended, listed, listedRuns };
}

/** Reads one author's batches of an epoch. A batch leaves out runs that have ended, so they must come in order of slot. */
export class Series {
  /** The failures so far, for each way of numbering runs. */
  private readonly failures = new Map<string, Stretch[]>();

  /** The results of `count` runs from `first`. */
  read(batch: Pick<Batch, "body" | "catalog">, first = 0, count = 0): RunResult[] {
    const { runs, usual, ended, listed, listedRuns } = readResults(new Reader(batch.body));
    const plan = `${batch.catalog} ${runs}`;
    const over = this.failures.get(plan) ?? [];
    this.failures.set(plan, over.concat(listed.filter(({ code }) => code % 4 !== 0)));

    const explained = ended === 0 || covered(over.concat(listed)) - listedRuns >= ended;
    const codes = new Uint16Array(count).fill(explained ? usual : 0, 0, Math.max(0, runs - first));
    const paint = ({ start, end }: Stretch, code: number) =>
      codes.fill(code, Math.max(0, start - first), Math.max(0, end - first));
    if (ended > 0) for (const stretch of over) paint(stretch, 0);
    for (const stretch of listed) paint(stretch, stretch.code);
    return Array.from(codes, (code, i) => ({ run: first + i, passes: code >> 2, end: ENDS[code % 4] ?? "not asked" }));
  }
}
