import { type AuditorRow, UNIT } from "../../../verifier/src/rows.js";
import { useCall } from "../client.js";
import type { Mesh, Shown } from "../follow.js";
import { count, percent } from "../format.js";
import type { Result } from "../messages.js";
import { Bars, epochAxis, Legend, type Line, Lines, Sparkline } from "../parts/charts.js";
import { Badge, Card, Checked, Heading, Table, type Tone } from "../parts/ui.js";
import { isDistrusted } from "../pattern.js";
import { link } from "../route.js";

type History = Result<"auditorsHistory">;

const trustTone = (auditor: AuditorRow): Tone => (isDistrusted(auditor) ? "accent" : "good");
const auditorLink = ({ id }: AuditorRow) => link({ page: "auditors", subject: String(id) });

export function trustLine(history: History, auditor: AuditorRow): Line {
  return {
    name: auditor.name,
    tone: trustTone(auditor),
    values: history.map(({ value }) => value.find(({ id }) => id === auditor.id)?.trust),
  };
}

/** A past fork stays in sight, however the auditor has behaved since. */
export function Conduct({ auditor, mesh }: { auditor: AuditorRow; mesh: Mesh }) {
  const { doubt, forkedAt, slots } = auditor;
  // The verdict has one word for missing slots and for missing challenges.
  if (doubt === "absent" && slots >= mesh.schedule.slots) return <span class="badge plain">few challenges</span>;
  return doubt === "none" && forkedAt > 0 ? <span class="badge bad">forked before</span> : <Badge status={doubt} />;
}

export function AuditorsPage({ mesh, view }: Shown) {
  const history = useCall("auditorsHistory", view.root);
  return (
    <>
      <Heading title="Auditors">
        Trust in epoch {view.epoch}, from how far each one's reports agree with the rest. Low trust is not proof of
        lying: only <em>forked</em> and <em>idle</em> are.
      </Heading>
      <Checked outcome={useCall("auditors", view.root)}>
        {(rows) => {
          const auditors = rows.toSorted((a, b) => b.trust - a.trust);
          return (
            <>
              <div class="halves">
                <Ranking auditors={auditors} />
                <Card title="Trust over time" note="a line for each auditor">
                  <Checked outcome={history}>
                    {(past) => (
                      <Lines
                        axis={epochAxis(past)}
                        lines={auditors.toReversed().map((auditor) => trustLine(past, auditor))}
                      />
                    )}
                  </Checked>
                </Card>
              </div>
              <Roster
                mesh={mesh}
                auditors={rows.toSorted((a, b) => a.trust - b.trust)}
                history={history.done?.value ?? []}
              />
            </>
          );
        }}
      </Checked>
    </>
  );
}

function Ranking({ auditors }: { auditors: AuditorRow[] }) {
  const distrusted = auditors.filter(isDistrusted).length;
  return (
    <Card title="Trust now" note="a bar for each auditor">
      <Bars
        axis={["most trusted", "least trusted"]}
        bars={auditors.map((auditor) => ({
          height: Math.max(0.04, auditor.trust / UNIT),
          tone: trustTone(auditor),
          title: `${auditor.name}: ${percent(auditor.trust, UNIT)}`,
          href: auditorLink(auditor),
        }))}
      />
      <Legend
        keys={{
          [`${auditors.length - distrusted} trusted`]: "good",
          [`${distrusted} distrusted, below 50%`]: "accent",
        }}
      />
    </Card>
  );
}

function Roster({ mesh, auditors, history }: { mesh: Mesh; auditors: AuditorRow[]; history: History }) {
  return (
    <Card title="Roster" note="least trusted first">
      <Table
        columns={["Auditor", "Conduct", "Trust", "Trend", "Weight", "Slots reported", "Providers accused", "Proof"]}
        rows={auditors.map((auditor) => [
          <a href={auditorLink(auditor)}>
            <bdi>{auditor.name}</bdi>
          </a>,
          <Conduct mesh={mesh} auditor={auditor} />,
          percent(auditor.trust, UNIT),
          <Sparkline line={trustLine(history, auditor)} />,
          percent(auditor.weight, UNIT),
          auditor.slots,
          count(auditor.accused),
          auditor.forkedAt > 0 ? <a href={auditorLink(auditor)}>fork in epoch {auditor.forkedAt}</a> : "–",
        ])}
      />
    </Card>
  );
}
