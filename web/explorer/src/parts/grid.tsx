// What each auditor saw of one provider in each slot.

import { useState } from "preact/hooks";
import type { Cell, Report } from "../../../verifier/src/index.js";
import { AUTOMATIC_BYTES, useCall } from "../client.js";
import { bytes, count, plural, short } from "../format.js";
import type { Result } from "../messages.js";
import { isDistrusted, type Pattern, readPattern } from "../pattern.js";
import { link } from "../route.js";
import { Axis, Legend } from "./charts.js";
import { Checked, Notice, type Tone } from "./ui.js";

const PATTERNS: Record<Pattern, [Tone, string, string]> = {
  unseen: ["plain", "Not challenged", "No auditor reported on it in this epoch."],
  clean: ["good", "Answered everyone", "No planned challenge failed in this epoch."],
  colluders: [
    "bad",
    "Looks like answering only colluders",
    "Trusted auditors got almost nothing, while distrusted ones report only passes.",
  ],
  slander: ["warn", "Looks like slander", "Under a third of the auditors accuse it, and most of those are distrusted."],
  few: ["plain", "A few failures", "Under a third of the auditors saw any."],
  "data loss": [
    "bad",
    "Looks like data loss",
    "It answers, but with wrong or missing data. If its whole store is gone, copies are marked lost once its operator accepts the loss.",
  ],
  "covered loss": [
    "bad",
    "Looks like data loss, covered up",
    "Trusted auditors got wrong or missing data. Distrusted ones report only passes: they lie, or it serves only them.",
  ],
  outage: ["warn", "Looks like an outage", "It stopped serving many auditors at the same time."],
  scattered: ["warn", "Looks unreliable", "Silences are spread over auditors and slots."],
};

interface Subject {
  root: string;
  provider: number;
}

export function Grid({ root, provider }: Subject) {
  const [requested, setRequested] = useState<string>();
  if (requested === root) return <Loaded root={root} provider={provider} />;
  return <Offer root={root} provider={provider} onRequest={() => setRequested(root)} />;
}

function Offer({ onRequest, ...subject }: Subject & { onRequest: () => void }) {
  return (
    <Checked outcome={useCall("reportsSize", subject.root)}>
      {(size) =>
        size <= AUTOMATIC_BYTES ? (
          <Loaded {...subject} />
        ) : (
          <>
            <p>This picture is drawn from every report of the epoch. Once checked, they serve for all providers.</p>
            <button class="primary" onClick={onRequest}>
              Download and check {bytes(size)} of reports
            </button>
          </>
        )
      }
    </Checked>
  );
}

function Loaded(subject: Subject) {
  return (
    <Checked outcome={useCall("grid", subject.root, subject.provider)}>
      {(witnesses) => <Picture {...subject} witnesses={witnesses} />}
    </Checked>
  );
}

function describe(cell: Cell): [Tone, string] {
  if (typeof cell === "string") return ["plain", cell];
  const text = `${count(cell.passes)} passed, ${count(cell.silences)} unanswered, ${count(cell.badData)} bad`;
  if (cell.badData > 0) return ["bad", text];
  if (cell.silences > 0) return ["warn", text];
  return cell.passes > 0 ? ["good", text] : ["plain", "not asked"];
}

function Picture({ witnesses, ...subject }: Subject & { witnesses: Result<"grid"> }) {
  const [chosen, choose] = useState<{ auditor: number; slot: number }>();
  const [tone, title, meaning] = PATTERNS[readPattern(witnesses)];
  const slots = witnesses[0]?.cells.length ?? 0;
  const auditor = witnesses.find((witness) => witness.auditor.id === chosen?.auditor)?.auditor;
  return (
    <>
      <Notice tone={tone} title={title}>
        {meaning}
      </Notice>
      <figure class={witnesses.length > 60 ? "grid dense" : "grid"}>
        <Axis labels={["slot 0", `slot ${slots - 1}`, "trust"]} />
        <div class="cells">
          {witnesses.map(({ auditor, cells }) => (
            <div>
              {cells.map((cell, slot) => {
                const [tone, text] = describe(cell);
                const isChosen = chosen?.auditor === auditor.id && chosen.slot === slot;
                return (
                  <button
                    class={tone}
                    tabIndex={witnesses.length > 60 ? -1 : 0}
                    title={`${auditor.name}, slot ${slot}: ${text}`}
                    aria-pressed={isChosen}
                    onClick={() => choose({ auditor: auditor.id, slot })}
                  />
                );
              })}
              <i class={isDistrusted(auditor) ? "accent" : "plain"} />
            </div>
          ))}
        </div>
        <Axis labels={["most trusted", plural(witnesses.length, "auditor"), "least trusted"]} />
      </figure>
      <Legend
        keys={{
          passed: "good",
          "no answer": "warn",
          "bad data": "bad",
          "not asked, or already failed": "plain",
          "distrusted auditor": "accent",
        }}
      />
      {chosen && auditor ? (
        <div>
          <a href={link({ page: "auditors", subject: String(auditor.id) })}>
            <bdi>{auditor.name}</bdi>
          </a>
          , slot {chosen.slot}
          <Observation key={`${chosen.auditor}.${chosen.slot}`} {...subject} {...chosen} />
        </div>
      ) : (
        <p>Choose a cell to check that auditor's signed report.</p>
      )}
    </>
  );
}

function Observation({ root, provider, auditor, slot }: Subject & { auditor: number; slot: number }) {
  return (
    <Checked outcome={useCall("observation", root, auditor, slot, provider)}>
      {(report) => <p>{tell(report)}</p>}
    </Checked>
  );
}

function tell(report?: Report): string {
  if (!report) return "The input set provably has no report for this slot.";
  if (!report.batch) return "This auditor signed two versions of a slot, so none of its reports count.";
  if (report.otherPlan) return "This report follows another version of the catalog.";
  const passes = report.runs.reduce((sum, run) => sum + run.passes, 0);
  const ended = (end: string) => report.runs.filter((run) => run.end === end).length;
  const [, text] = describe({ passes, silences: ended("no answer"), badData: ended("bad data") });
  return `Signature and inclusion verified for batch ${short(report.batch)}: ${text}.`;
}
