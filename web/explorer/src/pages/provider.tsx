import { hasFailed, type JobPay, type ProviderRow, UNIT, WHOLE } from "../../../verifier/src/rows.js";
import { useCall } from "../client.js";
import type { Shown } from "../follow.js";
import { bytes, count, percent, plural, short, time } from "../format.js";
import { Suspension } from "../parts/bulletin.js";
import { Bars, epochAxis, Legend } from "../parts/charts.js";
import { EarningsCard } from "../parts/earnings.js";
import { Findings } from "../parts/findings.js";
import { Grid } from "../parts/grid.js";
import { PayHistory } from "../parts/pay.js";
import { Badge, Card, Checked, Facts, Heading, Notice, Stat, Table, toneOf } from "../parts/ui.js";
import type { Earning } from "../pay.js";
import { reason } from "../reason.js";
import { link } from "../route.js";

export function ProviderPage({ view, latest, id }: Shown & { id: number }) {
  return (
    <Checked outcome={useCall("earning", view.root, id)}>
      {(row) =>
        row ? (
          <>
            <Summary row={row} view={view} />
            {row.runs === 0 && <LastFailure view={view} id={id} />}
            {row.inspection && <InspectionTests root={view.root} id={id} />}
            {row.jobPay && <HeldJobPay pay={row.jobPay} />}
            <Card title="Auditors by slots" note="time runs downwards">
              <Grid root={view.root} provider={id} />
            </Card>
            <div class="halves">
              <History root={view.root} id={id} />
              <Details row={row} />
            </div>
            {row.lost + row.suspect > 0 && (
              <Card title="Failed items">
                {hasFailed(row.standing) && (
                  <p>This provider has failed, so none of its copies passes, whether it is listed here or not.</p>
                )}
                <Findings root={view.root} provider={id} />
              </Card>
            )}
            {row.barredUntil > 0 && <WrongJobs root={view.root} id={id} />}
            <EarningsCard root={view.root} id={id} latest={latest} />
          </>
        ) : (
          <Notice tone="plain" title="Proved absent">
            Epoch {view.epoch} has no provider {id}.
          </Notice>
        )
      }
    </Checked>
  );
}

function Summary({ row, view: { epoch, auditors } }: { row: ProviderRow & Earning; view: Shown["view"] }) {
  const badges = (
    <>
      <Badge status={row.standing} />
      <Suspension id={row.id} />
      {row.disputed && <Badge status="disputed" />}
      {row.unverified && row.runs > 0 && <span class="badge warn">unverified</span>}
      {row.barredUntil > epoch && <span class="badge bad">barred from jobs</span>}
    </>
  );
  return (
    <>
      <Heading title={row.name} badges={badges}>
        ID {row.id}, in epoch {epoch}. {reason(row, auditors)}
      </Heading>
      <div class="stats">
        <Stat label="Score" value={percent(row.score, UNIT)}>
          {hasFailed(row.standing) && row.failedEpochs > 0
            ? `failed for ${plural(row.failedEpochs, "epoch")}`
            : "a moving average of its pass rate"}
        </Stat>
        <Stat label="Reward" value={percent(row.share + row.held, WHOLE)} tone={row.held > 0 ? "warn" : "plain"}>
          {row.held > 0 && "held until it is verified, "}
          {row.earned && row.earned.served > 0 && `by the ${percent(row.earned.served, UNIT)} that it served, `}
          {row.seen &&
            row.seen.unseen > 0 &&
            `in the ${percent(row.seen.budget, row.seen.budget + row.seen.unseen)} of the epoch that was seen, `}
          for {bytes(row.passingBytes)} and {plural(row.jobs, "job")}
        </Stat>
        <Stat label="Challenges" value={count(row.challenges)}>
          {count(row.silences)} unanswered, {count(row.badData)} bad
        </Stat>
        <Stat label="Lost copies" value={count(row.lost)} tone={row.lost > 0 ? "bad" : "plain"}>
          and {count(row.suspect)} suspect
        </Stat>
      </div>
    </>
  );
}

/** A provider that was emptied is not challenged, so the reason for its failure is in an earlier verdict. */
function LastFailure({ view, id }: Pick<Shown, "view"> & { id: number }) {
  const { done, stale } = useCall("providerHistory", view.root, id);
  const last = done?.value.findLast(({ value }) => value.runs > 0 && !value.unverified);
  if (stale || !last || !hasFailed(last.value.standing)) return null;
  return (
    <Notice tone="bad" title={`It failed when it was last challenged, in epoch ${last.epoch}`}>
      {reason(last.value, view.auditors)} <a href={link({ epoch: last.epoch })}>See that epoch</a>
    </Notice>
  );
}

function HeldJobPay({ pay }: { pay: JobPay }) {
  return (
    <>
      {pay.forfeits && (
        <Notice tone="bad" title="Its held pay for jobs is forfeited">
          Auditors did not find those jobs right.
        </Notice>
      )}
      {!(pay.forfeits && pay.jobs === 0) && (
        <Notice tone="warn" title="Its pay for jobs is held">
          No holder served the input of one to the auditors. Pay for {plural(pay.jobs, "job")} waits until they have
          re-run it and found it right. Those of this epoch earned {percent(pay.share, WHOLE)} of the reward.
        </Notice>
      )}
    </>
  );
}

function History({ root, id }: { root: string; id: number }) {
  return (
    <Card title="History" note="score in each epoch">
      <Checked outcome={useCall("providerHistory", root, id)}>
        {(history) => (
          <>
            <Bars
              axis={epochAxis(history)}
              bars={history.map(({ epoch, value }) => ({
                height: Math.max(0.02, value.score / UNIT),
                tone: toneOf(value.standing),
                label: history.length <= 8 ? percent(value.score, UNIT) : undefined,
                title: `Epoch ${epoch}: ${value.standing}, score ${percent(value.score, UNIT)}, reward ${percent(value.share + value.held, WHOLE)}${value.held > 0 ? ", held" : ""}`,
                href: link({ epoch }),
              }))}
            />
            <Legend keys={{ passing: "good", failed: "bad" }} />
            <PayHistory id={id} history={history} />
          </>
        )}
      </Checked>
    </Card>
  );
}

function Details({ row }: { row: ProviderRow }) {
  return (
    <Card title="Details">
      <Facts
        facts={{
          Address: <bdi>{row.url}</bdi>,
          Payee: <bdi>{row.payee || row.name}</bdi>,
          Kind: `${row.stock ? "web server or bucket" : "daemon"}${row.runsJobs ? ", runs jobs" : ""}`,
          Accusers: `${row.accusers} of the ${plural(row.reporters, "auditor")} that reported`,
          "Runs failed": `${count(row.endedRuns)} of ${count(row.plannedRuns)}`,
        }}
      />
    </Card>
  );
}

const UNITS: Partial<Record<string, string>> = { pause: "KiB", hash: "blocks" };

function InspectionTests({ root, id }: { root: string; id: number }) {
  return (
    <Card title="Inspections" note="the archive's last tests before the penalty">
      <Checked outcome={useCall("inspectionTests", root, id)}>
        {(tests) =>
          tests.length === 0 ? (
            <p>The archive lists none. The penalty comes from a stated limit, or from a person.</p>
          ) : (
            <Table
              columns={["Time", "Test", "Outcome", "Served", "Took", "Item"]}
              rows={tests.map((test) => [
                time(test.time * 1000),
                test.kind,
                <span class={`badge ${test.failed ? "bad" : "good"}`}>{test.outcome}</span>,
                `${count(test.served)} of ${count(test.asked)} ${UNITS[test.kind] ?? "bytes"}`,
                `${(test.millis / 1000).toFixed(1)} s`,
                <a href={link({ page: "items", subject: test.item })}>
                  <code>{short(test.item)}</code>
                </a>,
              ])}
            />
          )
        }
      </Checked>
    </Card>
  );
}

function WrongJobs({ root, id }: { root: string; id: number }) {
  return (
    <Card title="Wrong job results">
      <Checked outcome={useCall("wrongJobs", root, id)}>
        {(jobs) =>
          jobs.length === 0 ? (
            <p>None is on record any longer.</p>
          ) : (
            <Table
              columns={["Input", "Module", "Caught in epoch", "Confirmed by", "Barred until epoch"]}
              rows={jobs.map(({ record, caught, confirmers, outUntil }) => [
                <a href={link({ page: "items", subject: record.input })}>
                  <code>{short(record.input)}</code>
                </a>,
                <code title={record.module}>{short(record.module)}</code>,
                caught,
                confirmers,
                outUntil,
              ])}
            />
          )
        }
      </Checked>
    </Card>
  );
}
