import { cutoff, isLate } from "../../../verifier/src/schedule.js";
import { type Totals, WHOLE } from "../../../verifier/src/rows.js";
import { useCall } from "../client.js";
import { type Shown, useNow } from "../follow.js";
import { bytes, count, duration, percent, plural, short, time } from "../format.js";
import type { Result } from "../messages.js";
import { BulletinCard } from "../parts/bulletin.js";
import { Bars, epochAxis, Split } from "../parts/charts.js";
import { Card, Checked, Heading, Notice, Stat, Table } from "../parts/ui.js";
import { link } from "../route.js";

const RECENT = 6;

const failed = ({ standings: s, failedInspection = 0, failedDownloads = 0 }: Totals) =>
  s["failed-rate"] + s["failed-runs"] + s["failed-shut-out"] + failedInspection + failedDownloads;
const active = (totals: Totals) => totals.standings.passing + totals.standings.unproven + failed(totals);

export function OverviewPage({ mesh, view, isLatest }: Shown & { isLatest: boolean }) {
  const badges = (
    <>
      <span class="badge good">✓ certificate verified here</span>
      {mesh.test && <span class="badge plain">test mesh</span>}
    </>
  );
  return (
    <>
      <Heading title={`Epoch ${view.epoch}`} badges={badges}>
        Closed {time(cutoff(mesh.schedule, view.epoch))} · root <code title={view.root}>{short(view.root)}</code>
      </Heading>
      <Checked outcome={useCall("totals", view.root)}>
        {(totals) =>
          totals ? (
            <>
              <div class="stats">
                <Age mesh={mesh} view={view} isLatest={isLatest} />
                <Stat label="Signers" value={`${view.signers} of ${view.auditors}`}>
                  this roster has sat since epoch {view.charterSince}
                </Stat>
                <Stat label="Providers passing" value={percent(totals.standings.passing, active(totals))}>
                  {count(totals.standings.passing)} of {count(active(totals))}
                </Stat>
                <Stat label="Copies passing" value={percent(totals.passingCopies, totals.copies)}>
                  {count(totals.passingCopies)} of {count(totals.copies)} · {bytes(totals.passingBytes)}
                </Stat>
              </div>
              <BulletinCard root={view.root} failed={failed(totals)} />
              <Breakdown totals={totals} unallocated={view.unallocated} />
              <History root={view.root} />
            </>
          ) : (
            <Notice tone="warn" title="This verdict has no totals">
              Its providers and auditors can still be listed.
            </Notice>
          )
        }
      </Checked>
    </>
  );
}

function Age({ mesh: { schedule }, view: { epoch }, isLatest }: Shown & { isLatest: boolean }) {
  const now = useNow();
  const age = now - cutoff(schedule, epoch);
  if (age < -2000)
    return (
      <Stat label="Age" value="unknown" tone="warn">
        your clock is {duration(-age)} behind this verdict
      </Stat>
    );
  const late = isLatest && isLate(schedule, epoch, now);
  return (
    <Stat label="Age" value={duration(Math.max(0, age))} tone={late ? "bad" : "plain"}>
      {isLatest && (late ? "late · " : "on time · ")}a verdict every {duration(schedule.epochMs)}
    </Stat>
  );
}

function Breakdown({ totals, unallocated }: { totals: Totals; unallocated: number }) {
  const { standings, scores } = totals;
  const tallest = Math.log1p(Math.max(1, ...scores));
  const counted = (value: number) => ({ value, text: count(value) });
  const share = (value: number) => ({ value, text: percent(value, WHOLE) });
  return (
    <div class="thirds">
      <Card title="Providers">
        <Split
          parts={[
            { label: "Passing", tone: "good", ...counted(standings.passing) },
            { label: "Failed", tone: "bad", ...counted(failed(totals)) },
            { label: "Unproven or retired", tone: "plain", ...counted(standings.unproven + standings.retired) },
          ]}
        />
        <p>
          {count(totals.failures)} of {plural(totals.challenges, "challenge")} failed.{" "}
          {plural(totals.lost, "copy is", "copies are")} lost and {count(totals.suspect)} suspect or unavailable.
          {totals.passingCopies < totals.copies &&
            ` Counting those at providers that do not pass, ${plural(totals.copies - totals.passingCopies, "copy does", "copies do")} not pass.`}
          {totals.disputed > 0 && ` ${plural(totals.disputed, "failure is", "failures are")} disputed.`}
        </p>
      </Card>
      <Card title="Scores" note="providers, on a log scale">
        <Bars
          axis={["0", "50%", "100%"]}
          bars={scores.map((providers, band) => ({
            height: Math.log1p(providers) / tallest,
            tone: band >= 0.9 * scores.length ? "good" : band >= 0.5 * scores.length ? "warn" : "bad",
            title: `${percent(band, scores.length)} to ${percent(band + 1, scores.length)}: ${plural(providers, "provider")}`,
          }))}
        />
      </Card>
      <Card title="Reward">
        <Split
          parts={[
            { label: "Storage", tone: "good", ...share(totals.storageShare) },
            { label: "Jobs", tone: "accent", ...share(totals.jobShare) },
            { label: "Unallocated or held", tone: "plain", ...share(unallocated) },
          ]}
        />
        <p>
          For {bytes(totals.passingBytes)} and {plural(totals.jobs, "job")}, weighted by score. Failed providers get
          nothing.
        </p>
      </Card>
    </div>
  );
}

function History({ root }: { root: string }) {
  return (
    <Card title="History" note="providers failed in each epoch">
      <Checked outcome={useCall("totalsHistory", root)}>{(history) => <HistoryBody history={history} />}</Checked>
    </Card>
  );
}

function HistoryBody({ history }: { history: Result<"totalsHistory"> }) {
  const most = Math.max(1, ...history.map(({ value }) => failed(value)));
  return (
    <div class="halves">
      <Bars
        axis={epochAxis(history)}
        bars={history.map(({ epoch, value }) => ({
          height: failed(value) / most,
          tone: "bad",
          label: history.length <= 12 ? count(failed(value)) : undefined,
          title: `Epoch ${epoch}: ${plural(failed(value), "provider")} failed`,
          href: link({ epoch }),
        }))}
      />
      <Table
        columns={["Epoch", "Failed", "Copies passing", "Lost"]}
        rows={history
          .slice(-RECENT)
          .reverse()
          .map(({ epoch, value }) => [
            <a href={link({ epoch })}>{epoch}</a>,
            count(failed(value)),
            percent(value.passingCopies, value.copies),
            count(value.lost),
          ])}
      />
    </div>
  );
}
