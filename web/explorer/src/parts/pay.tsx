import { WHOLE } from "../../../verifier/src/rows.js";
import { percent, plural } from "../format.js";
import { type Fate, type Point, settle, total } from "../pay.js";
import { link } from "../route.js";
import { Table } from "./ui.js";

export const FATES: Record<Fate, string> = {
  paid: "Paid",
  held: "Still held",
  refused: "Not paid",
  unknown: "Not known here",
};

/** What a provider was paid over its history, and what became of each share that was held. */
export function PayHistory({ history }: { history: Point[] }) {
  const pays = settle(history);
  const wasHeld = pays.filter(
    (pay, i) => pay.paid !== history[i]?.value.share || pay.held + pay.refused + pay.unknown > 0,
  );
  const fates = (Object.keys(FATES) as Fate[]).filter((fate) => fate === "paid" || total(pays, fate) > 0);
  return (
    <>
      <p>
        Over {plural(pays.length, "epoch")} it is paid <b>{percent(total(pays, "paid"), WHOLE * pays.length)}</b> of all
        rewards.
        {history.some(({ value }) => value.seen?.unseen) &&
          " That leaves out its part of the slots that too few auditors saw, which its earnings by period include."}
        {wasHeld.length > 0 &&
          ` Pay for these epochs was held until a later verdict. As of epoch ${pays.at(-1)?.epoch ?? 0}:`}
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
          <code>auditmesh rewards</code> settles what is not known here. That takes whole tables, or verdicts that this
          server lacks.
        </p>
      )}
    </>
  );
}
