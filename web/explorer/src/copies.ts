// Items by their number of good copies, as `auditmesh repair status` counts them.

import { mayBeShardSize } from "../../verifier/src/stripes.js";
import { toHex } from "../../verifier/src/wire.js";
import { hasFailed, type Item } from "../../verifier/src/index.js";

/** The last count is of the items with this many good copies or more. */
const MOST_GOOD = 5;
const MOST_LISTED = 50;

function isGood({ status, provider, due, largeLoss }: Item["holders"][number], epoch: number): boolean {
  const lapsed = provider.standing === "unproven" && provider.runs > 0 && provider.score > 0;
  const served = status !== "lost" && status !== "unavailable" && !hasFailed(provider.standing);
  return served && due <= epoch && !largeLoss && !lapsed;
}

/** The starts of the IDs of the archive's settings, and of its pointer to the published names. */
const SETTING = toHex(new TextEncoder().encode("\0\0\0\0am"));
const POINTER = toHex(new TextEncoder().encode("auditmesh/published/1/"));
/** The archive's notes state a larger size than this. */
const LARGEST_ITEM = 2 ** 46 - 2 ** 16;

/** Some entries of the catalog are listed like items, and have no bytes to copy. */
const needsNoCopy = ({ id, size, holders }: Item) =>
  holders.length === 0 && (size > LARGEST_ITEM || id.startsWith(POINTER) || (size === 1 && id.startsWith(SETTING)));

/** Telling for sure would take a proof for each item. */
const mayBeOfAStripe = ({ size, holders }: Item) =>
  holders.length === 0 || (holders.length === 1 && mayBeShardSize(size));

/** Leaves out the empty item, which cannot be lost. If the catalog has stripes, it leaves out what may lie in one or be a shard. */
export function countCopies(items: Item[], epoch: number, suspended: Set<number>, hasStripes: boolean) {
  const stored = items.filter((item) => item.size > 0 && !needsNoCopy(item));
  const counted = stored
    .filter((item) => !hasStripes || !mayBeOfAStripe(item))
    .map(({ id, size, holders }) => {
      const good = holders.filter((holder) => isGood(holder, epoch) && !suspended.has(holder.provider.id));
      return { id, size, listed: holders.length, good: Math.min(good.length, MOST_GOOD) };
    });
  const having = (good: number) => counted.filter((item) => item.good === good);
  return {
    items: counted.length,
    ofStripes: stored.length - counted.length,
    byGood: Array.from({ length: MOST_GOOD + 1 }, (_, good) => having(good).length),
    fewest: [...having(0), ...having(1)].slice(0, MOST_LISTED),
  };
}
