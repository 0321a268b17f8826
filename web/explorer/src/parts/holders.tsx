// The holders of an item's whole copies, and of the shards of its stripes.

import { type Item, marginOf, passingShards, type Stripe } from "../../../verifier/src/index.js";
import { UNIT } from "../../../verifier/src/rows.js";
import { bytes, count, percent, plural, short } from "../format.js";
import { link } from "../route.js";
import { Suspension } from "./bulletin.js";
import { Badge, Card, Notice, Table } from "./ui.js";

const COLUMNS = ["Provider", "Copy", "Provider's standing", "Score", "Finding"];

export function Holders({ item }: { item: Item }) {
  const { size, holders, layouts, stripes = [] } = item;
  return (
    <>
      <Notice {...summary(item)}>
        The item has {plural(size, "byte")}
        {size >= 1000 && ` (${bytes(size)})`}. Its holders are proved under the certified catalog.
      </Notice>
      {stripes.map((stripe) => (
        <StripeCard key={stripe.id} stripe={stripe} />
      ))}
      {(holders.length > 0 || !layouts) && (
        <Card title="Holders">
          <Table columns={COLUMNS} rows={holders.map(cellsOf)} />
        </Card>
      )}
    </>
  );
}

function summary(item: Item): { tone: "bad" | "warn" | "good"; title: string } {
  const { length } = item.holders;
  const readable = item.holders.filter(({ status }) => status === "passing" || status === "suspect").length;
  const copies = `${readable} of ${plural(length, "copy", "copies")} passing`;
  const margin = marginOf(item);
  if (margin === undefined)
    return { tone: readable === 0 ? "bad" : readable < length ? "warn" : "good", title: copies };
  const shards = margin < 0 ? `${plural(-margin, "shard")} too few` : `A margin of ${plural(margin, "shard")}`;
  return {
    tone: margin > 0 ? "good" : margin === 0 || readable > 0 ? "warn" : "bad",
    title: length > 0 ? `${shards}, and ${copies}` : shards,
  };
}

function StripeCard({ stripe }: { stripe: Stripe }) {
  const [k, n] = stripe.code.split("-of-");
  const rows = stripe.shards.flatMap(({ holders }, i) =>
    holders.length > 0 ? holders.map((holder) => [i, ...cellsOf(holder)]) : [[i, "no holder", "–", "–", "–", "–"]],
  );
  return (
    <Card title={`Stripe ${short(stripe.id)}`}>
      <p>
        Any {k} of its {n} shards give all its bytes. In this epoch {passingShards(stripe)} pass.
      </p>
      <Table columns={["Shard", ...COLUMNS]} rows={rows} />
    </Card>
  );
}

function cellsOf({ provider, status, finding, due }: Item["holders"][number]) {
  return [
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
  ];
}
