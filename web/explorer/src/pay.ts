// What became of a provider's pay in a run of verdicts. `auditmesh rewards` is the authority, and
// testdata/pay.json holds both to the same sums.

import type { Earned, JobPay, ProviderRow, Seen } from "../../verifier/src/rows.js";

export type Earning = Pick<
  ProviderRow,
  "standing" | "unverified" | "disputed" | "runs" | "share" | "passingBytes" | "inspection"
> & {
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

/** "withheld" is paid after a pardon. "unknown" means that the provider's own rows do not tell. */
export type Fate = "paid" | "held" | "withheld" | "refused" | "unknown";

export type Pay = Record<Fate, number>;

/** What pay for unseen slots goes by. */
interface Slices {
  /** The provider's slice of the storage budget in the seen slots, and what it earned of that before any penalty. */
  seen: number;
  storage: number;
  /** Its slice in the other slots, less what a limit on downloads cuts. A conviction makes that `unseenWithheld`. */
  unseen: number;
  unseenWithheld: number;
}

export type EpochPay = Pay & Slices & { epoch: number };

const partOf = (whole: number, part: number | bigint, of: number | bigint) =>
  of > 0 ? Number((BigInt(whole) * BigInt(part < of ? part : of)) / BigInt(of)) : 0;

function slicesOf({ seen, earned, inspection, share, passingBytes }: Earning, convicted: boolean): Slices {
  if (!seen || !earned) return { seen: 0, storage: 0, unseen: 0, unseenWithheld: 0 };
  const bytes = earned.failedBytes + (inspection?.auditPassingBytes ?? passingBytes);
  const unseen = partOf(partOf(seen.unseen, bytes, seen.bytes), 100 - (inspection?.cutPercent ?? 0), 100);
  return {
    seen: partOf(seen.budget, bytes, seen.bytes),
    storage: share - earned.jobShare + earned.deducted + (inspection?.forfeit ?? 0) + (inspection?.cut ?? 0),
    unseen: convicted ? 0 : unseen,
    unseenWithheld: convicted ? unseen : 0,
  };
}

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

/**
 * Splits each epoch's share by what the later verdicts in `history`, which is oldest first, made of it. `newest` is the
 * provider's row in the newest verdict that counts.
 */
export function settle(
  history: Point[],
  newest: Pick<Earning, "inspection"> | undefined = history.at(-1)?.value,
): EpochPay[] {
  const conviction = newest?.inspection;
  return history.map(({ epoch, value: row }, i) => {
    const { held, jobPay, earned } = row;
    // The newest verdict decides: a conviction withholds the pay for storage since the last pass, and a pardon repays it.
    const unconvicted = row.share + (row.inspection?.forfeit ?? 0);
    const convicted = !!conviction?.failed && epoch > conviction.lastPassed;
    const withheld = earned && convicted ? Math.max(unconvicted - earned.jobShare, 0) : 0;
    const share = unconvicted - withheld;
    const from = history.slice(i).filter((point, steps) => point.epoch === epoch + steps);
    const rows = from.map(({ value }) => value);
    // A verdict that the server lacks may have settled what is open here.
    const known = (fate: Fate) => (fate === "held" && i + from.length < history.length ? "unknown" : fate);
    const [ofShare, ofHold] = [earned ? "paid" : known(fateOfShare(rows)), known(fateOfHold(rows.slice(1)))];
    const pay = {
      epoch,
      ...slicesOf(row, convicted),
      paid: share,
      held: 0,
      withheld,
      refused: 0,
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

/** Adds up a range. Of its slices in the unseen slots, the provider gets the part that it earned in the others. */
export function sumOver({ from, to }: Range, pays: EpochPay[]): Period {
  const within = pays.filter(({ epoch }) => epoch >= from && epoch <= to);
  const sum = (key: keyof EpochPay) => within.reduce((sum, pay) => sum + pay[key], 0);
  const worth = (slices: number) => partOf(slices, sum("storage"), sum("seen"));
  return {
    from,
    to,
    paid: sum("paid") + worth(sum("unseen")),
    held: sum("held"),
    withheld: sum("withheld") + worth(sum("unseenWithheld")),
    refused: sum("refused"),
    unknown: sum("unknown"),
  };
}
