// A provider's earnings over time, as its daemon's own page shows them.

import { WHOLE } from "../../../verifier/src/rows.js";
import { useCall } from "../client.js";
import { percent } from "../format.js";
import type { Result } from "../messages.js";
import { type Fate, type Period, total } from "../pay.js";
import { link } from "../route.js";
import { Bars, Legend } from "./charts.js";
import { RewardsCommand } from "./command.js";
import { FATES } from "./pay.js";
import { Card, Checked, Table } from "./ui.js";

const wholeOf = ({ from, to }: Period) => (to - from + 1) * WHOLE;
const epochsOf = ({ from, to }: Period) => (from === to ? String(from) : `${from}–${to}`);

export function EarningsCard({ root, id, latest }: { root: string; id: number; latest: number | undefined }) {
  return (
    <Card title="Earnings" note="its part of all rewards">
      <Checked outcome={useCall("earnings", root, id, latest)}>
        {(earnings) =>
          earnings.periods.length > 0 ? (
            <Earnings id={id} {...earnings} />
          ) : (
            <p>This server gives no statements of pay. Auditors do, and static mirrors do not.</p>
          )
        }
      </Checked>
    </Card>
  );
}

function Earnings({ id, periods, whole, isCurrent }: Result<"earnings"> & { id: number }) {
  const { from, to } = whole;
  const share = (fate: Fate) => percent(whole[fate], wholeOf(whole));
  const fates: Fate[] = ["paid", "held", ...(["withheld", "unknown"] as const).filter((fate) => whole[fate] > 0)];
  const best = Math.max(...periods.map((period) => period.paid / wholeOf(period))) || 1;
  return (
    <>
      <p>
        It is paid <b>{share("paid")}</b> for epochs {from} to {to}.
        {total(periods, "held") > 0 && ` Another ${share("held")} is held until a later verdict settles it.`}
        {whole.withheld > 0 &&
          ` Another ${share("withheld")} is withheld for failed inspections, and a pardon pays it.`}
        {!isCurrent &&
          " A later conviction or pardon may have changed that: the page could not read the newest verdict."}{" "}
        For an amount of money, <RewardsCommand id={id} from={from} to={to} /> with the archive's budget.
        {fates.includes("unknown") && " That also settles what was held when the provider was emptied or retired."}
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
