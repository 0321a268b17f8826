import assert from "node:assert/strict";
import { test } from "node:test";
import { Follower } from "../src/follow.js";
import { decodeHead, origin } from "../src/head.js";
import { cutoff } from "../src/index.js";
import { encode, fromHex } from "../src/wire.js";
import { genesis } from "./vectors.js";

/** An unsigned head whose charter took force in its own epoch. */
function forged(epoch: number): Uint8Array {
  const hash = [...fromHex(genesis.id)];
  const at = [...encode.uint(epoch)];
  const terms = [0, ...hash, ...hash, ...at];
  const header = [1, ...hash, ...at, ...hash, ...hash, ...terms, ...terms, ...terms, 0, 0, 0, 0];
  return Uint8Array.from([...header, 1, ...at, ...hash, 0, ...new Uint8Array(48)]);
}

test("a chain of handovers is as long as the mesh is old, and no longer", async (t) => {
  const last = genesis.schedule.firstEpoch + 10_500;
  t.mock.timers.enable({ apis: ["Date"], now: cutoff(genesis.schedule, last) });
  const follower = new Follower(genesis, {
    head: (epoch) => Promise.resolve(forged(epoch)),
    charter: () => Promise.reject(new Error("no charter")),
  });
  const follow = (epoch: number) => follower.follow(origin(genesis), decodeHead(forged(epoch)));
  await assert.rejects(follow(last), /no verdict hands over/); // it reached the genesis
  await assert.rejects(follow(2 ** 40), /than there was time for/);
});
