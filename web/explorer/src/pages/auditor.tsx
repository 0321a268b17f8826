import { type AuditorRow, UNIT } from "../../../verifier/src/rows.js";
import { useCall } from "../client.js";
import type { Shown } from "../follow.js";
import { count, percent } from "../format.js";
import { epochAxis, Lines } from "../parts/charts.js";
import { Card, Checked, Facts, Heading, Notice, Stat } from "../parts/ui.js";
import { Conduct, trustLine } from "./auditors.js";

const DOUBTS: Record<AuditorRow["doubt"], string> = {
  none: "Its reports in this epoch agree with the rest.",
  "over-accuses": "It reports failures that most others do not see. A bad link can cause that too.",
  covers: "It reports passes where most others see failures.",
  absent: "It reported fewer slots or challenges than most.",
  idle: "Its peers' spot checks show that it reported passes without reading the data.",
  forked: "It signed two versions of one report, so none of its reports count.",
};

export function AuditorPage({ mesh, view, id }: Shown & { id: number }) {
  const history = useCall("auditorsHistory", view.root);
  return (
    <Checked outcome={useCall("auditors", view.root)}>
      {(auditors) => {
        const row = auditors.find((auditor) => auditor.id === id);
        if (!row)
          return (
            <Notice tone="plain" title="Proved absent">
              The roster of epoch {view.epoch} has no auditor {id}.
            </Notice>
          );
        return (
          <>
            <Heading title={row.name} badges={<Conduct mesh={mesh} auditor={row} />}>
              ID {id}, in epoch {view.epoch}. {DOUBTS[row.doubt]}
            </Heading>
            <div class="stats">
              <Stat label="Trust" value={percent(row.trust, UNIT)}>
                its weight in scores is {percent(row.weight, UNIT)}
              </Stat>
              <Stat label="Agreement" value={percent(row.agreement, UNIT)}>
                with the median auditor
              </Stat>
              <Stat label="Slots reported" value={`${row.slots} of ${mesh.schedule.slots}`} />
              <Stat label="Providers accused" value={count(row.accused)} />
            </div>
            {row.forkedAt > 0 && <ForkProof epoch={row.forkedAt} auditor={id} />}
            <Card title="Trust over time" note="the other auditors are grey">
              <Checked outcome={history}>
                {(past) => (
                  <Lines
                    axis={epochAxis(past)}
                    lines={[
                      ...auditors.map((other) => ({ ...trustLine(past, other), tone: "plain" as const })),
                      trustLine(past, row),
                    ]}
                  />
                )}
              </Checked>
            </Card>
          </>
        );
      }}
    </Checked>
  );
}

function ForkProof({ epoch, auditor }: { epoch: number; auditor: number }) {
  return (
    <Card title="Proof of misbehaviour">
      <Checked outcome={useCall("fork", epoch, auditor)}>
        {(fork) =>
          fork ? (
            <>
              <p>
                It signed two different reports for slot {fork[0].slot} of epoch {epoch}. Both signatures were verified
                here, under its key on the roster.
              </p>
              <div class="halves">
                {fork.map(({ id, signature }) => (
                  <Facts facts={{ Batch: <code>{id}</code>, Signature: <code>{signature}</code> }} />
                ))}
              </div>
            </>
          ) : (
            <p>The input set of epoch {epoch} has no fork by this auditor.</p>
          )
        }
      </Checked>
    </Card>
  );
}
