// One provider's outcomes, by auditor and slot (protocol.md, "One provider, by auditor and slot").

import type { Batch } from "./batch.js";
import type { Fork, Scope } from "./inputs.js";
import { type RunResult, Series } from "./results.js";
import type { ProviderRow } from "./rows.js";

export interface Tally {
  passes: number;
  silences: number;
  badData: number;
}

/** A slot's tally, or why it has none. */
export type Cell = Tally | "no report" | "other plan" | "forked";

/** Returns a row for each seat, with a cell for each slot. Batches must be in the input set's order. */
export function grid(
  { header, charter }: Scope,
  slots: number,
  set: { batches: Batch[]; forks: Fork[] },
  provider: ProviderRow,
): Cell[][] {
  const seats = new Map(
    charter.roster.map(({ id }) => [
      id,
      { cells: Array<Cell>(slots).fill("no report"), series: new Series(), ended: new Set<number>() },
    ]),
  );
  for (const [{ author }] of set.forks) seats.get(author)?.cells.fill("forked");
  for (const batch of set.batches) {
    const seat = seats.get(batch.author);
    if (!seat) continue;
    seat.cells[batch.slot] =
      batch.catalog === header.plan
        ? tally(seat.series.read(batch, provider.firstRun, provider.runs), seat.ended)
        : "other plan";
  }
  return [...seats.values()].map((seat) => seat.cells);
}

function tally(results: RunResult[], ended: Set<number>): Tally {
  const total = { passes: 0, silences: 0, badData: 0 };
  for (const { run, passes, end } of results) {
    if (ended.has(run)) continue;
    total.passes += passes;
    if (end === "no answer") total.silences++;
    if (end === "bad data") total.badData++;
    if (end !== "not asked") ended.add(run);
  }
  return total;
}
