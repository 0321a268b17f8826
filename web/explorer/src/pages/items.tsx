import { useState } from "preact/hooks";
import type { Item } from "../../../verifier/src/index.js";
import { UNIT } from "../../../verifier/src/rows.js";
import { useCall } from "../client.js";
import type { Shown } from "../follow.js";
import { bytes, count, parseHash, percent, plural } from "../format.js";
import { Suspension } from "../parts/bulletin.js";
import { CopiesCard } from "../parts/copies.js";
import { Findings } from "../parts/findings.js";
import { HashForm } from "../parts/hashform.js";
import { Badge, Card, Checked, Heading, Notice, Table } from "../parts/ui.js";
import { link } from "../route.js";

export function ItemsPage({ view, subject }: Shown & { subject?: string }) {
  const id = parseHash(subject ?? "");
  const [malformed, setMalformed] = useState(Boolean(subject) && !id);
  function lookUp(hash?: string) {
    setMalformed(!hash);
    if (hash) location.hash = link({ subject: hash });
  }
  return (
    <>
      <Heading title="Items">Look up who holds an item in epoch {view.epoch}, and whether each copy passes.</Heading>
      <HashForm label="The item's BLAKE3 hash" action="Look up" initial={subject} onSubmit={lookUp} />
      {id && !malformed ? (
        <Lookup root={view.root} id={id} />
      ) : (
        <>
          <CopiesCard root={view.root} />
          <Card title="Lost and suspect copies">
            <Findings root={view.root} />
          </Card>
        </>
      )}
    </>
  );
}

function Lookup({ root, id }: { root: string; id: string }) {
  return (
    <Checked outcome={useCall("item", root, id)}>
      {(item) =>
        item ? (
          <Holders item={item} />
        ) : (
          <Notice tone="plain" title="Proved absent">
            The catalog that this verdict names has no such item.
          </Notice>
        )
      }
    </Checked>
  );
}

function Holders({ item: { size, holders } }: { item: Item }) {
  const readable = holders.filter(({ status }) => status === "passing" || status === "suspect").length;
  return (
    <>
      <Notice
        tone={readable === 0 ? "bad" : readable < holders.length ? "warn" : "good"}
        title={`${readable} of ${plural(holders.length, "copy", "copies")} passing`}
      >
        The item has {plural(size, "byte")}
        {size >= 1000 && ` (${bytes(size)})`}. Its holders are proved under the certified catalog.
      </Notice>
      <Card title="Holders">
        <Table
          columns={["Provider", "Copy", "Provider's standing", "Score", "Finding"]}
          rows={holders.map(({ provider, status, finding, due }) => [
            <a href={link({ page: "providers", subject: String(provider.id) })}>
              <bdi>{provider.name}</bdi>
            </a>,
            <Badge status={status} />,
            <>
              <Badge status={provider.standing} /> <Suspension id={provider.id} />
            </>,
            percent(provider.score, UNIT),
            finding && status === "unavailable" && finding.confirmers === 0
              ? `its provider says that it does not serve it, since epoch ${finding.since}`
              : finding
                ? `bytes ${count(finding.offset)} to ${count(finding.offset + finding.length - 1)}, since epoch ${finding.since}, confirmed by ${finding.lost && finding.confirmers === 0 ? "its provider" : finding.confirmers}`
                : status === "copying"
                  ? `due in epoch ${due}`
                  : "–",
          ])}
        />
      </Card>
    </>
  );
}
