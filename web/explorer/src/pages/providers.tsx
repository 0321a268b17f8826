import { useEffect, useMemo, useState } from "preact/hooks";
import type { Reason } from "../../../verifier/src/index.js";
import { hasFailed, UNIT, WHOLE } from "../../../verifier/src/rows.js";
import { useCall } from "../client.js";
import { type Columns, type Filter, select, type Selection, type SortKey } from "../columns.js";
import type { Shown } from "../follow.js";
import { bytes, count, percent } from "../format.js";
import { useFreshBulletin } from "../parts/bulletin.js";
import { Badge, Checked, Heading } from "../parts/ui.js";
import { VirtualList } from "../parts/virtual.js";
import { link } from "../route.js";

const FILTERS: Record<Filter, string> = { all: "All", passing: "Passing", failed: "Failed", lost: "Lost copies" };

const TITLES: Record<SortKey, string> = {
  id: "ID",
  name: "Name",
  standing: "Standing",
  score: "Score",
  failures: "Failures",
  lost: "Lost",
  bytes: "Passing data",
  share: "Reward",
};

/** Outlives the page, so that coming back from a provider finds the list as it was left. */
let lastSelection: Selection = { search: "", filter: "all", sort: "standing", descending: false };

export function ProvidersPage({ view }: Shown) {
  return (
    <>
      <Heading title="Providers">
        The rows of epoch {view.epoch}, shown only if they all hash to the certified root.
      </Heading>
      <Checked outcome={useCall("providers", view.root)}>{(columns) => <List columns={columns} />}</Checked>
    </>
  );
}

/** A provider that answers again still fails these. */
const BY_ARCHIVE = ["failed-inspection", "failed-downloads"];

function List({ columns }: { columns: Columns }) {
  const [selection, setSelection] = useState(lastSelection);
  useEffect(() => void (lastSelection = selection), [selection]);
  const ids = useMemo(() => select(columns, selection), [columns, selection]);
  const news = useFreshBulletin()?.entries;
  const change = (part: Partial<Selection>) => setSelection({ ...selection, ...part });
  const { search, filter, sort, descending } = selection;
  return (
    <>
      <div class="controls">
        <input
          type="search"
          placeholder="Search by name or ID"
          aria-label="Search by name or ID"
          value={search}
          onInput={(event) => change({ search: event.currentTarget.value })}
        />
        <div class="choice">
          {(Object.keys(FILTERS) as Filter[]).map((key) => (
            <button aria-pressed={key === filter} onClick={() => change({ filter: key })}>
              {FILTERS[key]}
            </button>
          ))}
        </div>
        <output>
          {count(ids.length)} of {count(columns.names.length)}
        </output>
      </div>
      <div class="card list" role="table" aria-label="Providers" aria-rowcount={ids.length + 1}>
        <div class="row head" role="row">
          {(Object.keys(TITLES) as SortKey[]).map((key) => (
            <span role="columnheader" aria-sort={key !== sort ? undefined : descending ? "descending" : "ascending"}>
              <button onClick={() => change({ sort: key, descending: key === sort && !descending })}>
                {TITLES[key]}
              </button>
            </span>
          ))}
        </div>
        {ids.length === 0 && <p class="waiting">No provider matches.</p>}
        <VirtualList
          ids={ids}
          resetOn={selection}
          row={(id) => <Cells columns={columns} id={id} news={news?.get(id)} />}
        />
      </div>
    </>
  );
}

function Cells({
  columns: { names, standings, doubts, holdsPay, values },
  id,
  news,
}: {
  columns: Columns;
  id: number;
  news: Reason | undefined;
}) {
  const standing = standings[id] ?? "unproven";
  const value = (key: SortKey) => values[key][id] ?? 0;
  return [
    id,
    <a href={link({ page: "providers", subject: String(id) })}>
      <bdi>{names[id]}</bdi>
    </a>,
    news && (news === "answering") === hasFailed(standing) && !BY_ARCHIVE.includes(standing) ? (
      <Badge status={news} />
    ) : (
      <Badge status={standing} doubt={doubts[id]} />
    ),
    percent(value("score"), UNIT),
    percent(value("failures"), 1),
    count(value("lost")),
    bytes(value("bytes")),
    holdsPay && doubts[id] && value("share") === 0 && value("bytes") > 0 ? "held" : percent(value("share"), WHOLE),
  ].map((cell) => <span role="cell">{cell}</span>);
}
