// What became of a provider's pay in a run of verdicts. `auditmesh rewards` is the authority, and
// testdata/pay.json holds both to the same sums.

import type { Earned, JobPay, ProviderRow, Seen } from "../../verifier/src/rows.js";

export type Earning = Pick<ProviderRow, "standing" | "unverified" | "disputed" | "runs" | "share" | "inspection"> & {
  /** Before rules 7, the share that waits for a verdict that verifies the provider. */
  held: number;
  jobPay?: JobPay | undefined;
  seen?: Seen | undefined;
  earned?: Earned | undefined;
};

export interface Point {
  epoch: number;
  value: Earning;
}

/** "unknown" means that the provider's own rows do not tell. */
export type Fate = "paid" | "held" | "refused" | "unknown";

export type Pay = Record<Fate, number>;

/** `storage` is what it earned for storage, which unseen slots are spread by. */
export type EpochPay = Pay & { epoch: number; storage: number };

/** A held share is settled by the first verified row. For a provider with nothing to audit, the whole table decides. */
function fateOfShare(from: Earning[]): Fate {
  for (const row of from) {
    if (row.standing === "retired") return "unknown";
    if (!row.unverified && !row.disputed) return row.standing === "passing" ? "paid" : "refused";
    if (row.runs === 0) return "unknown";
  }
  return "held";
}

/** Pay for jobs is freed by the first verdict that no longer lists it. */
function fateOfHold(later: Earning[]): Fate {
  const end = later.find(({ jobPay }) => !jobPay || jobPay.forfeits);
  return !end ? "held" : end.jobPay ? "refused" : "paid";
}

const WORST_FIRST: Fate[] = ["refused", "unknown", "held", "paid"];

/** Splits each epoch's share by what the later verdicts in `history`, which is oldest first, made of it. */
export function settle(history: Point[]): EpochPay[] {
  const conviction = history.at(-1)?.value.inspection;
  return history.map(({ epoch, value: { held, jobPay, earned, ...row } }, i) => {
    // The newest verdict decides: a conviction withholds the pay for storage since the last pass, and a pardon repays it.
    const unconvicted = row.share + (row.inspection?.forfeit ?? 0);
    const withheld =
      earned && conviction?.failed && epoch > conviction.lastPassed ? Math.max(unconvicted - earned.jobShare, 0) : 0;
    const share = unconvicted - withheld;
    const from = history.slice(i).filter((point, steps) => point.epoch === epoch + steps);
    const rows = from.map(({ value }) => value);
    // A verdict that the server lacks may have settled what is open here.
    const known = (fate: Fate) => (fate === "held" && i + from.length < history.length ? "unknown" : fate);
    const [ofShare, ofHold] = [earned ? "paid" : known(fateOfShare(rows)), known(fateOfHold(rows.slice(1)))];
    const pay = {
      epoch,
      storage: earned && withheld === 0 ? share - earned.jobShare + earned.deducted : 0,
      paid: share,
      held: 0,
      refused: withheld,
      unknown: 0,
    };
    pay[ofShare] += held;
    pay[WORST_FIRST.find((fate) => fate === ofShare || fate === ofHold) ?? "paid"] += jobPay?.share ?? 0;
    return pay;
  });
}

export const total = (pays: Pay[], fate: Fate): number => pays.reduce((sum, pay) => sum + pay[fate], 0);

// A provider's daemon divides its earnings in the same way.
const MOST_PERIODS = 30;
/** A day, with hourly epochs. A mesh that has had MOST_PERIODS epochs or fewer shows each. */
const PERIOD_EPOCHS = 24;

interface Range {
  from: number;
  to: number;
}

export type Period = Range & Pay;

/** Divides the epochs up to `latest`, oldest first. */
export function periodsOf(first: number, latest: number): Range[] {
  const length = latest - first < MOST_PERIODS ? 1 : PERIOD_EPOCHS;
  const ranges = [];
  for (let from = latest - ((latest - first) % length); from >= first && ranges.length < MOST_PERIODS; from -= length)
    ranges.unshift({ from, to: Math.min(from + length - 1, latest) });
  return ranges;
}

/** Adds up a range, and spreads the storage budget of its unseen slots by what was earned for storage in the others. */
export function sumOver({ from, to }: Range, pays: EpochPay[], seen: (Seen & { epoch: number })[]): Period {
  const within = ({ epoch }: { epoch: number }) => epoch >= from && epoch <= to;
  const sum = <K extends string>(all: (Record<K, number> & { epoch: number })[], key: K) =>
    all.filter(within).reduce((sum, each) => sum + each[key], 0);
  const budget = BigInt(sum(seen, "budget"));
  const spread = budget > 0 ? Number((BigInt(sum(pays, "storage")) * BigInt(sum(seen, "unseen"))) / budget) : 0;
  return {
    from,
    to,
    paid: sum(pays, "paid") + spread,
    held: sum(pays, "held"),
    refused: sum(pays, "refused"),
    unknown: sum(pays, "unknown"),
  };
}
