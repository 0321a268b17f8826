import { useState } from "preact/hooks";
import { useCall } from "../client.js";
import { bytes, count, short } from "../format.js";
import { link } from "../route.js";
import { Badge, Checked, Table } from "./ui.js";

const PAGE = 50;

function ProviderLink({ root, id }: { root: string; id: number }) {
  return (
    <a href={link({ page: "providers", subject: String(id) })}>
      <bdi>{useCall("provider", root, id).done?.value?.name ?? `ID ${id}`}</bdi>
    </a>
  );
}

/** The copies that are lost or suspect, at one provider or at all. */
export function Findings({ root, provider }: { root: string; provider?: number }) {
  const [limit, setLimit] = useState(PAGE);
  return (
    <Checked outcome={useCall("findings", root, limit, provider)}>
      {({ count: total, first }) =>
        total === 0 ? (
          <p>No copy is lost or suspect.</p>
        ) : (
          <>
            <Table
              columns={["Item", "Status", "Provider", "Size", "Since epoch", "Confirmed by"]}
              rows={first.map((finding) => [
                <a href={link({ page: "items", subject: finding.item })}>
                  <code>{short(finding.item)}</code>
                </a>,
                <Badge status={finding.lost ? "lost" : finding.unavailable ? "unavailable" : "suspect"} />,
                <ProviderLink key={finding.provider} root={root} id={finding.provider} />,
                bytes(finding.size),
                finding.since,
                finding.lost && finding.confirmers === 0 ? "its provider" : finding.confirmers,
              ])}
            />
            {total > first.length && (
              <button onClick={() => setLimit(4 * limit)}>Show more of the {count(total)}</button>
            )}
          </>
        )
      }
    </Checked>
  );
}
