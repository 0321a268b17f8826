// Why a provider has its standing. `auditmesh explain` says the same, and testdata/reasons.json holds both to that.

import type { ProviderRow } from "../../verifier/src/rows.js";
import { count } from "./format.js";

export type Judged = Pick<
  ProviderRow,
  | "standing"
  | "unverified"
  | "disputed"
  | "runs"
  | "challenges"
  | "reporters"
  | "accusers"
  | "harshFailures"
  | "harshChallenges"
  | "endedRuns"
  | "plannedRuns"
  | "shutOutBy"
  | "lost"
  | "suspect"
  | "passingBytes"
>;

function rule(row: Judged, faulty: number): string {
  const harsh = `${count(row.harshFailures)} of ${count(row.harshChallenges)} challenges failed`;
  if (row.standing === "retired") return "The archive has taken it out of service.";
  if (row.runs === 0 && row.challenges === 0) return "No copy was due from it, so nobody challenged it.";
  if (row.challenges === 0 && row.lost + row.suspect > 0 && row.passingBytes === 0n)
    return "Nobody challenged it. None of its copies passes, and auditors do not ask for lost or unavailable ones.";
  if (row.standing === "unproven")
    return `Only ${row.reporters} auditors reported on it, and it takes more than ${faulty}, so it has no pass.`;
  if (row.unverified && row.reporters <= faulty)
    return `Only ${row.reporters} auditors reported on it, and it takes more than ${faulty}, so its standing is as before.`;
  if (row.unverified) return "The pass is unverified: too few auditors asked it through nearly all of the epoch.";
  switch (row.standing) {
    case "passing":
      return `Even on the harshest reading of the reports, ${harsh}, under the line of 10%.`;
    case "failed-rate":
      return `It failed rule 1. Leaving out the kindest reports, which could be lies, ${harsh}. The line is 10%.`;
    case "failed-runs":
      return `It failed rule 2: ${count(row.endedRuns)} of its ${count(row.plannedRuns)} runs ended in failure. The line is 45%.`;
    case "failed-shut-out":
      return `It shut out ${count(row.shutOutBy)} auditors, more than could be lying: it served them nothing.`;
  }
}

/** `auditors` is the size of the epoch's roster. */
export function reason(row: Judged, auditors: number): string {
  const faulty = Math.floor((auditors - 1) / 3);
  const accusers =
    row.accusers > faulty
      ? "the rest do not prove it, because some were missing, cut off, or just back from a break"
      : "no more than that accuse it";
  const disputed = ` The failure is disputed: ${faulty} auditors may lie, and ${accusers}.`;
  return rule(row, faulty) + (row.disputed ? disputed : "");
}
