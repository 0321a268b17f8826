// Small pieces that every page uses.

import type { ComponentChildren } from "preact";
import type { AuditorRow, CopyStatus, Reason, Standing } from "../../../verifier/src/index.js";
import { type Outcome, useReceived } from "../client.js";
import { bytes } from "../format.js";
import type { Failure } from "../messages.js";

export type Tone = "good" | "warn" | "bad" | "plain" | "accent";

interface Parent {
  children?: ComponentChildren;
}

export function Notice({ tone, title, children }: Parent & { tone: Tone; title: string }) {
  return (
    <div class={`notice ${tone}`} role={tone === "bad" ? "alert" : "status"}>
      <strong>{title}</strong> <span>{children}</span>
    </div>
  );
}

function advice(status: Failure["status"]): string {
  if (status === undefined) return "The page could not check this. Reloading it may help.";
  if (status === 0) return "The server cannot be reached. The page keeps trying.";
  if (status === 403 || status === 404)
    return "This server does not have it. It may be older than the server keeps, or not be published yet.";
  if (status === 200) return "Something between you and the server, such as a sign-in page, answered in its place.";
  return "The server is busy or in trouble. The page keeps trying.";
}

export function Problem({ failure }: { failure: Failure }) {
  return failure.refused ? (
    <Notice tone="bad" title="Verification failed">
      Refused, because {failure.message}. Try another server.
    </Notice>
  ) : (
    <Notice tone="warn" title="Not available">
      {advice(failure.status)} <small>Details: {failure.message}.</small>
    </Notice>
  );
}

export function Waiting() {
  const received = useReceived();
  return (
    <p class="waiting" role="status">
      Checking… {received > 0 && `${bytes(received)} received`}
    </p>
  );
}

/** The only way that a page gets at the worker's results: nothing is drawn for one that is pending or refused. */
export function Checked<T>({ outcome, children }: { outcome: Outcome<T>; children: (value: T) => ComponentChildren }) {
  if (outcome.failure) return <Problem failure={outcome.failure} />;
  if (!outcome.done) return <Waiting />;
  return (
    <div class="stack" aria-busy={outcome.stale}>
      {children(outcome.done.value)}
    </div>
  );
}

export function Heading({ title, badges, children }: Parent & { title: string; badges?: ComponentChildren }) {
  return (
    <div class="heading">
      <h1>
        <bdi>{title}</bdi>
      </h1>
      {badges}
      <p>{children}</p>
    </div>
  );
}

export function Card({ title, note, children }: Parent & { title: string; note?: string }) {
  return (
    <section class="card" aria-label={title}>
      <h2>
        {title} {note && <small>{note}</small>}
      </h2>
      {children}
    </section>
  );
}

export function Stat({
  label,
  value,
  tone = "plain",
  children,
}: Parent & { label: string; value: string; tone?: Tone }) {
  return (
    <section class={`card stat ${tone}`} aria-label={label}>
      <h2>{label}</h2>
      <b>{value}</b>
      <p>{children}</p>
    </section>
  );
}

export function Facts({ facts }: { facts: Record<string, ComponentChildren> }) {
  return (
    <dl>
      {Object.entries(facts).map(([name, value]) => (
        <div>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

export function Table({ columns, rows }: { columns: string[]; rows: ComponentChildren[][] }) {
  return (
    <div class="table" tabIndex={0}>
      <table>
        <thead>
          <tr>
            {columns.map((column) => (
              <th scope="col">{column}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((cells) => (
            <tr>
              {cells.map((cell) => (
                <td>{cell}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

type Status = Standing | Reason | CopyStatus | AuditorRow["doubt"];

const STATUSES: Record<Status, [Tone, string]> = {
  passing: ["good", "passing"],
  unproven: ["plain", "unproven"],
  retired: ["plain", "retired"],
  "failed-rate": ["bad", "failed: rate"],
  "failed-runs": ["bad", "failed: runs"],
  "failed-shut-out": ["bad", "failed: shut out"],
  "failed-inspection": ["bad", "failed: inspection"],
  "failed-downloads": ["bad", "failed: downloads"],
  down: ["bad", "suspended: down"],
  flaky: ["bad", "suspended: drops reads"],
  answering: ["warn", "answers again"],
  lost: ["bad", "lost"],
  unavailable: ["bad", "unavailable"],
  "provider-failed": ["bad", "provider failed"],
  disputed: ["warn", "disputed"],
  copying: ["plain", "being copied"],
  suspect: ["warn", "suspect"],
  none: ["good", "agrees"],
  "over-accuses": ["warn", "over-accuses"],
  covers: ["warn", "covers"],
  absent: ["plain", "absent"],
  idle: ["bad", "idle"],
  forked: ["bad", "forked"],
};

export const toneOf = (status: Status): Tone => STATUSES[status][0];

export function Badge({ status, doubt }: { status: Status; doubt?: string | undefined }) {
  const [tone, label] = STATUSES[status];
  return <span class={`badge ${doubt ? "warn" : tone}`}>{doubt ? `${label}, ${doubt}` : label}</span>;
}
