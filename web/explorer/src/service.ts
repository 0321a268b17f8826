// All that the page knows comes from here, and so has passed the verifier. It runs in a worker.

import { browserMemory } from "../../verifier/src/browser.js";
import {
  type Certified,
  type Finding,
  parseGenesis,
  type ProviderRow,
  Site,
  isMissing,
  type Verdict,
  Verifier,
} from "../../verifier/src/index.js";
import { decodeGrounds, groundsKey } from "../../verifier/src/grounds.js";
import { fromHex } from "../../verifier/src/wire.js";
import { toColumns } from "./columns.js";
import { countCopies } from "./copies.js";
import { type FindingState, stateOf } from "./finding.js";
import { periodsOf, settle, sumOver, total } from "./pay.js";
import { Recent } from "./recent.js";

/** How many epochs a history shows. */
const HISTORY = 24;
/** How many items are read to count good copies. */
const SAMPLE = 10_000;

/** Remembers one result for each verdict, and forgets failures so that they can be tried again. */
function perVerdict<T>(load: (verdict: Verdict) => Promise<T>) {
  const results = new WeakMap<Verdict, Promise<T>>();
  return (verdict: Verdict): Promise<T> => {
    const result = results.get(verdict) ?? load(verdict);
    results.set(verdict, result);
    result.catch(() => results.delete(verdict));
    return result;
  };
}

/** Like perVerdict, but for results so large that only the last is kept. */
function lastVerdict<T>(load: (verdict: Verdict) => Promise<T>) {
  let last: { verdict: Verdict; cached: typeof load } | undefined;
  return (verdict: Verdict): Promise<T> => {
    if (last?.verdict !== verdict) last = { verdict, cached: perVerdict(load) };
    return last.cached(verdict);
  };
}

const totalsOf = perVerdict((verdict) => verdict.totals());
const auditorsOf = perVerdict((verdict) => verdict.auditors());
const columnsOf = lastVerdict(async (verdict) =>
  toColumns(
    await verdict.providers(),
    verdict.header.sections.some(({ name }) => name === "held"),
  ),
);
const findingsOf = lastVerdict((verdict) => verdict.findings());
const sampleOf = lastVerdict((verdict) => verdict.sample(SAMPLE));
const reportsOf = lastVerdict((verdict) => verdict.reports());

/** A provider's row, with how its pay came about and what the verdict holds of it. */
async function earningOf(verdict: Verdict, id: number) {
  const row = await verdict.provider(id);
  if (!row) return undefined;
  const hasAccount =
    row.unverified ||
    row.disputed ||
    verdict.header.sections.some(({ name, count }) => (name === "job pay" || name === "seen") && count > 0);
  const account = hasAccount ? (await verdict.ask({ kind: "account", id })).account : undefined;
  return { ...row, held: account?.held ?? 0, jobPay: account?.jobPay, seen: account?.seen, earned: account?.earned };
}

/** A provider's pay in a verdict and those back to `from`, oldest first, and the first epoch that the server has. */
async function payBackTo(verdict: Verdict, id: number, from: number) {
  const entries = await verdict.pay(id, from);
  const history = entries.flatMap(({ header: { epoch }, provider, ...pay }) =>
    provider ? [{ epoch, value: { ...provider, ...pay } }] : [],
  );
  return { history: history.reverse(), first: verdict.epoch - entries.length + 1 };
}

export type Service = Awaited<ReturnType<typeof openService>>;

/**
 * Reads verdicts from `server`. The genesis comes from beside the page, whose code is trusted anyway, so that a link to
 * another server cannot swap the mesh. The caller must compare `mesh().id` with its pin before it shows anything else.
 */
export async function openService(server: string, onBytes: (count: number) => void) {
  const site = new Site(server, { onBytes });
  site.prefetch("totals=");
  const genesis = parseGenesis(await new Site(new URL("..", location.href)).genesis());
  const verifier = new Verifier(genesis, site, browserMemory(genesis.id));

  const verdicts = new Recent<Verdict>(4 * HISTORY);
  const keep = (fresh: Verdict) => verdicts.keep(fresh.header.root, fresh);

  function under(root: string): Verdict {
    const verdict = verdicts.get(root);
    if (!verdict) throw new Error("this verdict is no longer in memory; reload the page");
    return verdict;
  }

  function describe(verdict: Certified) {
    keep(verdict);
    const { epoch, root, unallocated, terms } = verdict.header;
    return {
      epoch,
      root,
      unallocated,
      thin: verdict.isThin,
      charterSince: terms.charterSince,
      auditors: verdict.charter.roster.length,
      signers: verdict.signers.length,
    };
  }

  /** Reads something from a verdict and those before it, oldest first. Epochs that the server dropped are left out. */
  async function overTime<T>(root: string, read: (verdict: Verdict) => Promise<T | undefined>) {
    let oldest = under(root);
    const chain = [oldest];
    while (chain.length < HISTORY && verdicts.get(oldest.header.prev)) chain.push((oldest = under(oldest.header.prev)));
    chain.push(...(await verifier.before(oldest, HISTORY - chain.length)).map(keep));
    const points = chain.reverse().map(async (verdict) => {
      const value = await read(verdict).catch((error: unknown) => {
        if (isMissing(error)) return undefined;
        throw error;
      });
      return value === undefined ? [] : [{ epoch: verdict.epoch, value }];
    });
    return (await Promise.all(points)).flat();
  }

  async function providerRow(root: string, id: number): Promise<ProviderRow> {
    const row = await under(root).provider(id);
    if (!row) throw new Error(`there is no provider ${id}`);
    return row;
  }

  /** The newest verdict that the page has. Until it has one, this waits for its first request. */
  let newest: Promise<Verdict | undefined> | undefined;

  return {
    mesh: () => ({ id: genesis.id, name: genesis.name, test: genesis.test, schedule: genesis.schedule }),
    async latest(after?: number) {
      const asked = verifier.latest(after);
      newest ??= asked.catch(() => undefined);
      const view = describe(await asked);
      newest = asked;
      return view;
    },
    async at(epoch: number) {
      const verdict = await verifier.at(epoch);
      verdicts.hold(verdict.header.root);
      return describe(verdict);
    },

    bulletin: (root: string) => verifier.bulletin(under(root)),
    totals: (root: string) => totalsOf(under(root)),
    totalsHistory: (root: string) => overTime(root, totalsOf),

    providers: (root: string) => columnsOf(under(root)),
    provider: (root: string, id: number) => under(root).provider(id),
    providerHistory: (root: string, id: number) => overTime(root, (verdict) => earningOf(verdict, id)),
    /** `search` is the start of an item's hash, part of a provider's name, or a provider's ID. */
    async findings(
      root: string,
      limit: number,
      provider: number | undefined,
      search: string,
      state: FindingState | "all",
    ) {
      const verdict = under(root);
      const all = (await findingsOf(verdict)).filter(
        (finding) => provider === undefined || finding.provider === provider,
      );
      const wanted = search.trim().toLowerCase();
      const names = wanted && provider === undefined ? (await columnsOf(verdict)).names : [];
      const matches = ({ item, provider: id }: Finding) =>
        item.startsWith(wanted) || String(id) === wanted || names[id]?.toLowerCase().includes(wanted);
      const found = all.filter((finding) => (state === "all" || stateOf(finding) === state) && matches(finding));
      return { total: all.length, count: found.length, first: found.slice(0, limit) };
    },
    /** The providers whose other copies are all suspect, with the epoch since when. */
    largeLosses: async (root: string) => [...(await under(root).largeLosses())],
    wrongJobs: async (root: string, id: number) => (await under(root).ask({ kind: "wrong-jobs", id })).wrongJobs ?? [],
    async inspectionTests(root: string, id: number) {
      const { record } = await under(root).ask({ kind: "record", id: groundsKey(id) });
      return record ? decodeGrounds(fromHex(record, record.length / 2)) : [];
    },
    earning: (root: string, id: number) => earningOf(under(root), id),
    /**
     * A provider's pay by period, oldest first, for as far back as the server has statements. Later verdicts settle
     * what was held, and the newest says whether it is convicted, as for `auditmesh rewards`. `latest` is the newest
     * epoch that the caller knows of.
     */
    async earnings(root: string, id: number, latest = 0) {
      const verdict = under(root);
      const known = await newest;
      const last = known && known.epoch >= verdict.epoch ? known : verdict;
      const ranges = periodsOf(genesis.schedule.firstEpoch, verdict.epoch);
      const { history, first } = await payBackTo(verdict, id, ranges[0]?.from ?? verdict.epoch);
      if (total(settle(history), "held") > 0) history.push(...(await payBackTo(last, id, verdict.epoch + 1)).history);
      const pays = settle(history, await last.provider(id));
      const periods = ranges.filter(({ from }) => from >= first).map((range) => sumOver(range, pays));
      // Each range spreads its own unseen slots, so the periods need not add up to the whole.
      const whole = sumOver({ from: periods[0]?.from ?? first, to: verdict.epoch }, pays);
      return { periods, whole, isCurrent: last === known && last.epoch >= latest };
    },
    async copies(root: string, suspended: { epoch: number; providers: number[] } | undefined) {
      const verdict = under(root);
      const [{ items, whole }, hasStripes] = await Promise.all([sampleOf(verdict), verdict.hasStripes()]);
      const byBulletin = suspended !== undefined && suspended.epoch <= verdict.epoch;
      return {
        whole,
        byBulletin,
        ...countCopies(items, verdict.epoch, new Set(byBulletin ? suspended.providers : []), hasStripes),
      };
    },
    item: (root: string, id: string) => under(root).item(id),

    reportsSize: (root: string) => under(root).reportsSize(),
    /** The auditors, most trusted first, each with what it saw of one provider. */
    async grid(root: string, id: number) {
      const verdict = under(root);
      const [reports, row, auditors] = await Promise.all([
        reportsOf(verdict),
        providerRow(root, id),
        auditorsOf(verdict),
      ]);
      const cells = verdict.grid(reports, row);
      return auditors
        .map((auditor, seat) => ({ auditor, cells: cells[seat] ?? [] }))
        .sort((a, b) => b.auditor.trust - a.auditor.trust);
    },
    observation: async (root: string, auditor: number, slot: number, target: number) =>
      (await under(root).ask({ kind: "observation", auditor, slot, target })).report,

    auditors: (root: string) => auditorsOf(under(root)),
    auditorsHistory: (root: string) => overTime(root, auditorsOf),
    /** The proof that an auditor signed two versions of a slot in some epoch. */
    async fork(epoch: number, auditor: number) {
      const verdict = await verifier.at(epoch);
      return (await verdict.ask({ kind: "run", auditor, slot: 0, target: 0 })).report?.fork;
    },
  };
}
