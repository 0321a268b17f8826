import { useState } from "preact/hooks";
import { useCall } from "../client.js";
import type { Shown } from "../follow.js";
import { parseHash } from "../format.js";
import { CopiesCard } from "../parts/copies.js";
import { Findings } from "../parts/findings.js";
import { HashForm } from "../parts/hashform.js";
import { Holders } from "../parts/holders.js";
import { Card, Checked, Heading, Notice } from "../parts/ui.js";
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
            <p>The other copies at failed providers do not pass either, and are not listed.</p>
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
