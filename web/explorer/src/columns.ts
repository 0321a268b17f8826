// The provider list as columns, which cross from the worker and sort far faster than 40,000 objects do.

import { hasFailed, type ProviderRow, type Standing, STANDINGS } from "../../verifier/src/rows.js";

export type SortKey = "id" | "name" | "standing" | "score" | "failures" | "lost" | "bytes" | "share";
export type Filter = "all" | "passing" | "failed" | "lost";

export type Doubt = "disputed" | "unverified";

/** Each is indexed by provider ID. */
export interface Columns {
  names: string[];
  standings: Standing[];
  /** What qualifies a standing, if anything. */
  doubts: (Doubt | undefined)[];
  /** Whether the verdict holds the pay of those, as before rules 7. */
  holdsPay: boolean;
  values: Record<SortKey, Float64Array>;
}

export interface Selection {
  search: string;
  filter: Filter;
  sort: SortKey;
  descending: boolean;
}

export function toColumns(rows: ProviderRow[], holdsPay = false): Columns {
  const column = (value: (row: ProviderRow) => number) => Float64Array.from(rows, value);
  const collator = new Intl.Collator("en", { numeric: true });
  const nameRank = new Float64Array(rows.length);
  rows.toSorted((a, b) => collator.compare(a.name, b.name)).forEach((row, rank) => (nameRank[row.id] = rank));
  return {
    names: rows.map((row) => row.name),
    standings: rows.map((row) => row.standing),
    doubts: rows.map((row) => (row.disputed ? "disputed" : row.unverified && row.runs > 0 ? "unverified" : undefined)),
    holdsPay,
    values: {
      id: column((row) => row.id),
      name: nameRank,
      standing: column((row) => (hasFailed(row.standing) ? -1 : STANDINGS.indexOf(row.standing))),
      score: column((row) => row.score),
      failures: column((row) => (row.silences + row.badData) / (row.challenges || 1)),
      lost: column((row) => row.lost),
      bytes: column((row) => Number(row.passingBytes)),
      share: column((row) => row.share),
    },
  };
}

/** The IDs to list, in order. A search matches part of a name, or a whole ID. */
export function select(
  { names, standings, values }: Columns,
  { search, filter, sort, descending }: Selection,
): number[] {
  const wanted = search.trim().toLowerCase();
  const passesFilter = {
    all: () => true,
    passing: (id: number) => standings[id] === "passing",
    failed: (id: number) => values.standing[id] === -1,
    lost: (id: number) => values.lost[id] !== 0,
  }[filter];
  const ids = [...names.keys()].filter(
    (id) => passesFilter(id) && (!wanted || String(id) === wanted || names[id]?.toLowerCase().includes(wanted)),
  );
  const [by, sign] = [values[sort], descending ? -1 : 1];
  return ids.sort((a, b) => sign * ((by[a] ?? 0) - (by[b] ?? 0)));
}
