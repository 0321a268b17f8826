import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import type { Mesh } from "../follow.js";
import { Command } from "../parts/command.js";
import { HashForm } from "../parts/hashform.js";
import { Card, Facts, Heading, Notice } from "../parts/ui.js";
import { type Pin, repin } from "../pin.js";

/** Its children say how the pin stands, and are not shown beside a refusal. */
function PinForm({ mesh, children }: { mesh: Mesh; children?: ComponentChildren }) {
  const [other, setOther] = useState<string>();
  return (
    <>
      {!other && children}
      <p>Get the fingerprint from the archive, not from this server. The page will refuse any other mesh.</p>
      <HashForm
        label="The mesh's fingerprint"
        action="Pin"
        onSubmit={(id) => (id === mesh.id ? repin(id) : setOther(id))}
      />
      {other && (
        <Notice tone="bad" title="That is not this mesh's fingerprint">
          If you typed it rightly, this server has another mesh.{" "}
          <button onClick={() => repin(other)}>Pin it anyway</button>
        </Notice>
      )}
    </>
  );
}

export function TrustPage({ mesh, pin }: { mesh: Mesh; pin: Pin }) {
  return (
    <>
      <Heading title="What you trust">
        Every figure here is traced, in your browser, back to the genesis with this fingerprint.
      </Heading>
      <Card title="Genesis fingerprint">
        <code class="fingerprint">{mesh.id.replace(/.{8}(?!$)/g, "$& ")}</code>
        <PinForm mesh={mesh}>
          {pin.confirmed ? (
            <Notice tone="good" title="Pinned">
              It matches the fingerprint that you pinned.
            </Notice>
          ) : (
            <Notice tone="warn" title="First seen">
              It came from this server on your first visit. A change will be refused, but it has not been compared with
              anything.
            </Notice>
          )}
        </PinForm>
      </Card>
      <Card title="What is checked">
        <Facts
          facts={{
            Verdicts:
              "More than two-thirds of the roster signed each one, and each change of roster was signed by the roster before.",
            Figures: "Every row, total and report hashes up to a signed root. So does the absence of one.",
            Freshness: "This browser remembers the highest epoch and refuses an older one. Age goes by your own clock.",
            "Not checked": (
              <>
                The scoring is not run again here. To do that, <Command words="verify" />.
              </>
            ),
            "This page":
              "Its code comes from the server in the address bar. To rely on no auditor, open it from your own mirror, and add ?server=URL to read any other.",
          }}
        />
      </Card>
    </>
  );
}

export function Mismatch({ mesh, pin }: { mesh: Mesh; pin: Pin }) {
  return (
    <>
      <Notice tone="bad" title="This is not the pinned mesh">
        Nothing from this server is shown.
      </Notice>
      <Card title="Genesis fingerprint">
        <Facts
          facts={{
            [pin.linked ? "In the address" : pin.confirmed ? "Pinned" : "First seen"]: <code>{pin.id}</code>,
            Offered: <code>{mesh.id}</code>,
          }}
        />
        <PinForm mesh={mesh} />
      </Card>
    </>
  );
}
