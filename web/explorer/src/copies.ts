// Items by their number of good copies, as `auditmesh repair status` counts them.

import { hasFailed, type Item } from "../../verifier/src/index.js";

/** The last count is of the items with this many good copies or more. */
const MOST_GOOD = 5;
const MOST_LISTED = 50;

function isGood({ status, provider, due, largeLoss }: Item["holders"][number], epoch: number): boolean {
  const lapsed = provider.standing === "unproven" && provider.runs > 0 && provider.score > 0;
  const served = status !== "lost" && status !== "unavailable" && !hasFailed(provider.standing);
  return served && due <= epoch && !largeLoss && !lapsed;
}

/** Leaves out the empty item, and those that have no finished copy yet. */
export function countCopies(items: Item[], epoch: number, suspended: Set<number>) {
  const counted = items
    .filter(({ size, holders }) => size > 0 && holders.some(({ due }) => due <= epoch))
    .map(({ id, size, holders }) => {
      const good = holders.filter((holder) => isGood(holder, epoch) && !suspended.has(holder.provider.id));
      return { id, size, listed: holders.length, good: Math.min(good.length, MOST_GOOD) };
    });
  const having = (good: number) => counted.filter((item) => item.good === good);
  return {
    items: counted.length,
    byGood: Array.from({ length: MOST_GOOD + 1 }, (_, good) => having(good).length),
    fewest: [...having(0), ...having(1)].slice(0, MOST_LISTED),
  };
}
