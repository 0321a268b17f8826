import { WHOLE } from "../../../verifier/src/rows.js";
import { percent, plural } from "../format.js";
import { type Fate, type Point, settle, total } from "../pay.js";
import { link } from "../route.js";
import { RewardsCommand } from "./command.js";
import { Table } from "./ui.js";

export const FATES: Record<Fate, string> = {
  paid: "Paid",
  held: "Still held",
  withheld: "Withheld",
  refused: "Not paid",
  unknown: "Not known here",
};

/** What a provider was paid over its history, and what became of each share that was held. */
export function PayHistory({ id, history }: { id: number; history: Point[] }) {
  const pays = settle(history);
  const wasHeld = pays.filter(
    (pay, i) => pay.paid !== history[i]?.value.share || pay.held + pay.withheld + pay.refused + pay.unknown > 0,
  );
  const [from, to] = [pays[0]?.epoch ?? 0, pays.at(-1)?.epoch ?? 0];
  const fates = (Object.keys(FATES) as Fate[]).filter((fate) => fate === "paid" || total(pays, fate) > 0);
  return (
    <>
      <p>
        Over {plural(pays.length, "epoch")} it is paid <b>{percent(total(pays, "paid"), WHOLE * pays.length)}</b> of all
        rewards, as of epoch {to}.
        {history.some(({ value }) => value.seen?.unseen) &&
          " That leaves out its part of the slots that too few auditors saw, which its earnings by period include."}
        {wasHeld.length > 0 && " Pay for these epochs was held or withheld:"}
      </p>
      {wasHeld.length > 0 && (
        <Table
          columns={["Epoch", ...fates.map((fate) => FATES[fate])]}
          rows={wasHeld.map((pay) => [
            <a href={link({ epoch: pay.epoch })}>{pay.epoch}</a>,
            ...fates.map((fate) => percent(pay[fate], WHOLE)),
          ])}
        />
      )}
      {total(pays, "unknown") > 0 && (
        <p>
          What is not known here takes whole tables, or verdicts that this server lacks. To settle it,{" "}
          <RewardsCommand id={id} from={from} to={to} />.
        </p>
      )}
    </>
  );
}
