// Why a provider has its standing. `auditmesh explain` says the same, and testdata/reasons.json holds both to that.

import type { Inspection, ProviderRow } from "../../verifier/src/rows.js";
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
  | "inspection"
>;

const FAULTS = {
  keeping: "does not show that it keeps its copies itself",
  serving: "does not serve downloads to everyone",
  whole: "lacks parts of its copies",
};

/** What the archive's inspections hold against a provider. */
function penalty({ failed, lastPassed, cutPercent }: Inspection): string {
  if (failed)
    return `The archive has convicted it: inspections found that it ${FAULTS[failed]}. It gets no pay for storage after epoch ${lastPassed}, unless the archive pardons it.`;
  if (cutPercent === 100)
    return "It does not serve the archive's test reads, or its limit on downloads is too low or used up. So its copies neither count nor earn until it passes the tests again.";
  return `Its limit on downloads lowers its pay for storage by ${cutPercent}%.`;
}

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
    case "failed-inspection":
    case "failed-downloads":
      return ""; // only a row with an inspection has these
  }
}

/** `auditors` is the size of the epoch's roster. */
export function reason(row: Judged, auditors: number): string {
  if (row.inspection) {
    const { inspection: i, ...rest } = row;
    const audited = {
      ...rest,
      standing: i.auditStanding,
      disputed: i.auditDisputed,
      unverified: i.auditUnverified,
      passingBytes: i.auditPassingBytes,
    };
    return `${penalty(i)} By the auditors' reports alone: ${reason(audited, auditors)}`;
  }
  const faulty = Math.floor((auditors - 1) / 3);
  const accusers =
    row.accusers > faulty
      ? "the rest do not prove it, because some were missing, cut off, or just back from a break"
      : "no more than that accuse it";
  const disputed = ` The failure is disputed: ${faulty} auditors may lie, and ${accusers}.`;
  return rule(row, faulty) + (row.disputed ? disputed : "");
}
