import { useState } from "preact/hooks";
import { useCall } from "../client.js";
import { stateOf } from "../finding.js";
import { bytes, count, short } from "../format.js";
import { link } from "../route.js";
import { Badge, Checked, Notice, Table } from "./ui.js";

const PAGE = 50;

function ProviderLink({ root, id }: { root: string; id: number }) {
  return (
    <a href={link({ page: "providers", subject: String(id) })}>
      <bdi>{useCall("provider", root, id).done?.value?.name ?? `ID ${id}`}</bdi>
    </a>
  );
}

/** The verdict has one row for all the other copies of a provider with a large loss. */
function LargeLosses({ root, provider }: { root: string; provider: number | undefined }) {
  return (
    <Checked outcome={useCall("largeLosses", root)}>
      {(all) => {
        const losses = all.filter(([id]) => provider === undefined || id === provider);
        return (
          <>
            {losses.slice(0, PAGE).map(([id, since]) => (
              <Notice key={id} tone="warn" title="This list is not complete">
                <ProviderLink root={root} id={id} /> has lost so many copies that all its other copies are suspect,
                since epoch {since}. The verdict names only those that auditors have tested.
              </Notice>
            ))}
            {losses.length > PAGE && <p>That holds for {count(losses.length)} providers in all.</p>}
          </>
        );
      }}
    </Checked>
  );
}

const STATES = { all: "All", lost: "Lost", unavailable: "Unavailable", suspect: "Suspect" };

/** The copies that are lost or suspect, at one provider or at all. */
export function Findings({ root, provider }: { root: string; provider?: number }) {
  const [limit, setLimit] = useState(PAGE);
  const [search, setSearch] = useState("");
  const [state, setState] = useState<keyof typeof STATES>("all");
  const outcome = useCall("findings", root, limit, provider, search, state);
  const label = provider === undefined ? "Filter by item or provider" : "Filter by item";
  return (
    <>
      <LargeLosses root={root} provider={provider} />
      {outcome.done?.value.total !== 0 && (
        <div class="controls">
          <input
            type="search"
            placeholder={label}
            aria-label={label}
            value={search}
            onInput={(event) => setSearch(event.currentTarget.value)}
          />
          <div class="choice">
            {(Object.keys(STATES) as (keyof typeof STATES)[]).map((key) => (
              <button aria-pressed={key === state} onClick={() => setState(key)}>
                {STATES[key]}
              </button>
            ))}
          </div>
        </div>
      )}
      <Checked outcome={outcome}>
        {({ total, count: matching, first }) =>
          matching === 0 ? (
            <p>{total === 0 ? "No copy is lost or suspect." : `None of the ${count(total)} matches.`}</p>
          ) : (
            <>
              <Table
                columns={["Item", "Status", "Provider", "Size", "Since epoch", "Confirmed by"]}
                rows={first.map((finding) => [
                  <a href={link({ page: "items", subject: finding.item })}>
                    <code>{short(finding.item)}</code>
                  </a>,
                  <Badge status={stateOf(finding)} />,
                  <ProviderLink key={finding.provider} root={root} id={finding.provider} />,
                  bytes(finding.size),
                  finding.since,
                  stateOf(finding) !== "suspect" && finding.confirmers === 0 ? "its provider" : finding.confirmers,
                ])}
              />
              {matching > first.length && (
                <button onClick={() => setLimit(4 * limit)}>Show more of the {count(matching)}</button>
              )}
            </>
          )
        }
      </Checked>
    </>
  );
}
