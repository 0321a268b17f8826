// The one thing that a verifier trusts (protocol.md, "Genesis").

import { type Charter, charterFromJSON, versionUnder } from "./charter.js";
import { sum } from "./crypto.js";
import { check } from "./errors.js";
import * as json from "./json.js";
import { checkLimits } from "./limits.js";
import type { Schedule } from "./schedule.js";
import { encode, fromHex, type Hex } from "./wire.js";

export interface CatalogRef {
  seq: number;
  root: Hex;
}

export interface Genesis {
  /** The mesh ID: the fingerprint that users pin. */
  id: Hex;
  name: string;
  test: boolean;
  schedule: Schedule;
  catalog: CatalogRef;
  charter: Charter;
}

/** Reads a genesis file, and refuses one that would void a promise. If a fingerprint is pinned, it refuses any other mesh. */
export function parseGenesis(text: string, pinned?: Hex): Genesis {
  const file = json.object(json.parse(text, "the genesis"), [
    "version",
    "name",
    "test",
    "schedule",
    "catalog",
    "charter",
  ]);
  check(file.version === 1 || file.version === 2, "the genesis has a version unknown to this verifier");
  const name = json.text(file.name);
  const test = file.test ?? false;
  check(typeof test === "boolean", '"test" must be true or false');
  const schedule = parseSchedule(file.schedule);
  const ref = json.object(file.catalog, ["seq", "root"]);
  const catalog = { seq: json.number(ref.seq), root: json.hex(ref.root) };
  const charter = charterFromJSON(file.charter);
  checkLimits(name, test, schedule, charter);

  const { firstEpoch, startUnixMs, epochMs, slots, graceMs } = schedule;
  const numbers = [Number(test), firstEpoch, startUnixMs, epochMs, slots, graceMs, catalog.seq].map((n) =>
    encode.uint(n),
  );
  const id = sum(
    "genesis",
    encode.uint(versionUnder(charter.params.rules)),
    encode.text(name),
    ...numbers,
    fromHex(catalog.root),
    fromHex(charter.hash),
  );
  check(pinned === undefined || pinned === id, `the genesis has the fingerprint ${id}, not the pinned one`);
  return { id, name, test, schedule, catalog, charter };
}

function parseSchedule(value: unknown): Schedule {
  const fields = json.object(value, ["first_epoch", "start_unix_ms", "epoch_ms", "slots", "grace_ms"]);
  return {
    firstEpoch: json.number(fields.first_epoch),
    startUnixMs: json.number(fields.start_unix_ms),
    epochMs: json.number(fields.epoch_ms),
    slots: json.number(fields.slots),
    graceMs: json.number(fields.grace_ms),
  };
}
