// How many items have how many good copies.

import { useState } from "preact/hooks";
import { useCall } from "../client.js";
import { bytes, count, percent, plural, short } from "../format.js";
import type { Result } from "../messages.js";
import { link } from "../route.js";
import { useSuspended } from "./bulletin.js";
import { Split } from "./charts.js";
import { Card, Checked, Notice, Table } from "./ui.js";

export function CopiesCard({ root }: { root: string }) {
  const [wanted, setWanted] = useState(false);
  return (
    <Card title="Items by good copies">
      {wanted ? (
        <Counts root={root} />
      ) : (
        <p>
          <button onClick={() => setWanted(true)}>Count copies</button> This downloads all providers, and a sample of a
          large catalog.
        </p>
      )}
    </Card>
  );
}

function Counts({ root }: { root: string }) {
  const suspended = useSuspended();
  return (
    <Checked outcome={useCall("copies", root, suspended)}>
      {(copies) => (
        <>
          <Scope {...copies} />
          <Split
            parts={copies.byGood.map((items, good) => ({
              label: good === copies.byGood.length - 1 ? `${good} or more` : plural(good, "good copy", "good copies"),
              value: items,
              text: copies.whole ? count(items) : `${count(items)} (${percent(items, copies.items)})`,
              tone: good === 0 ? "bad" : good === 1 ? "warn" : "good",
            }))}
          />
          <Fewest {...copies} />
        </>
      )}
    </Checked>
  );
}

function Scope({ whole, items, ofStripes, byBulletin }: Result<"copies">) {
  return (
    <Notice
      tone="plain"
      title={whole ? `${ofStripes > 0 ? "" : "All "}${plural(items, "item")}` : `A sample of ${plural(items, "item")}`}
    >
      A copy is good if the verdict {byBulletin ? "and the bulletin have" : "has"} nothing against it.
      {!byBulletin && " Suspensions are not counted, since the page has no fresh bulletin for this epoch."}
      {ofStripes > 0 &&
        ` This leaves out ${plural(ofStripes, "other")} with no whole copy, or that may be shards. Look one up to see its stripe.`}
      {!whole && (
        <>
          {" "}
          Each item is verified, but a sample misses rare ones. The archive can count them all, with{" "}
          <code>auditmesh repair status</code>.
        </>
      )}
    </Notice>
  );
}

function Fewest({ fewest, whole, byGood: [none = 0, one = 0] }: Result<"copies">) {
  const among = whole ? "" : " in the sample";
  if (fewest.length === 0) return <p>No item{among} is down to one good copy.</p>;
  return (
    <>
      <p>
        Down to one good copy or none: {plural(none + one, "item")}
        {among}.{none + one > fewest.length && ` These are the first ${fewest.length}.`}
      </p>
      <Table
        columns={["Item", "Good copies", "Size"]}
        rows={fewest.map(({ id, size, good, listed }) => [
          <a href={link({ subject: id })}>
            <code>{short(id)}</code>
          </a>,
          `${good} of ${listed}`,
          bytes(size),
        ])}
      />
    </>
  );
}
