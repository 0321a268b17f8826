// A provider's earnings over time, as its daemon's own page shows them.

import { WHOLE } from "../../../verifier/src/rows.js";
import { useCall } from "../client.js";
import { percent } from "../format.js";
import { type Fate, type Period, total } from "../pay.js";
import { link } from "../route.js";
import { Bars, Legend } from "./charts.js";
import { FATES } from "./pay.js";
import { Card, Checked, Table } from "./ui.js";

const wholeOf = ({ from, to }: Period) => (to - from + 1) * WHOLE;
const epochsOf = ({ from, to }: Period) => (from === to ? String(from) : `${from}–${to}`);

export function EarningsCard({ root, id }: { root: string; id: number }) {
  return (
    <Card title="Earnings" note="its part of all rewards">
      <Checked outcome={useCall("earnings", root, id)}>
        {({ periods, whole }) =>
          periods.length > 0 ? (
            <Earnings id={id} periods={periods} whole={whole} />
          ) : (
            <p>This server gives no statements of pay. Auditors do, and static mirrors do not.</p>
          )
        }
      </Checked>
    </Card>
  );
}

function Earnings({ id, periods, whole }: { id: number; periods: Period[]; whole: Period }) {
  const { from, to } = whole;
  const share = (fate: Fate) => percent(whole[fate], wholeOf(whole));
  const fates: Fate[] = total(periods, "unknown") > 0 ? ["paid", "held", "unknown"] : ["paid", "held"];
  const best = Math.max(...periods.map((period) => period.paid / wholeOf(period))) || 1;
  return (
    <>
      <p>
        It is paid <b>{share("paid")}</b> for epochs {from} to {to}.
        {total(periods, "held") > 0 && ` Another ${share("held")} is held until a later verdict settles it.`} For an
        amount of money, run{" "}
        <code>
          auditmesh rewards --provider id:{id} --from {from} --to {to} --budget AMOUNT
        </code>
        .{fates.includes("unknown") && " That also settles what was held when the provider was emptied or retired."}
      </p>
      <Bars
        axis={[`epoch ${from}`, `epoch ${to}`]}
        bars={periods.map((period) => ({
          height: Math.max(0.02, period.paid / wholeOf(period) / best),
          tone: period.held > 0 ? "warn" : "good",
          title: `${epochsOf(period)}: ${percent(period.paid, wholeOf(period))}`,
          href: link({ epoch: period.to }),
        }))}
      />
      <Legend keys={{ settled: "good", "partly held": "warn" }} />
      <Table
        columns={["Epochs", ...fates.map((fate) => FATES[fate])]}
        rows={periods
          .toReversed()
          .map((period) => [epochsOf(period), ...fates.map((fate) => percent(period[fate], wholeOf(period)))])}
      />
    </>
  );
}
