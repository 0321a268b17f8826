// Who audits, and under which parameters (protocol.md, "Charter").

import { sum } from "./crypto.js";
import { check } from "./errors.js";
import * as json from "./json.js";
import { checkRising, concat, decode, encode, fromHex, type Hex, type Reader, VERSION } from "./wire.js";

// prettier-ignore
const PARAMS = [
  "rules", "answer_ms", "min_runs", "placements_per_run", "contest_extra", "batch_providers", "copy_epochs",
  "rerun_percent", "job_reward_percent", "cheat_epochs", "job_ms", "job_memory_bytes", "job_input_bytes",
  "job_output_bytes", "job_module_bytes",
] as const;

const KEY_SIZES = { sign: 32, vrf: 32, bls: 96, possession: 48 };
type KeyName = keyof typeof KEY_SIZES;
const KEYS = Object.keys(KEY_SIZES) as KeyName[];

export const MAX_AUDITORS = 2048;
export const MAX_NAME = 128;
export const MAX_URL = 512;

export interface Auditor {
  id: number;
  name: string;
  peer: string;
  url: string;
  keys: Record<KeyName, Hex>;
}

export interface Charter {
  hash: Hex;
  archive: Hex;
  /** By rising ID. An auditor's index is its seat. */
  roster: Auditor[];
  params: Record<(typeof PARAMS)[number], number>;
  clients: { name: string; key: Hex }[];
}

/** The least count above two-thirds of n. */
export const quorum = (n: number): number => Math.floor((2 * n) / 3) + 1;

function record<K extends string, V>(names: readonly K[], value: (name: K) => V): Record<K, V> {
  return Object.fromEntries(names.map((name) => [name, value(name)])) as Record<K, V>;
}

function readAuditor(r: Reader): Auditor {
  return {
    id: r.uint32(),
    name: r.text(MAX_NAME),
    peer: r.text(MAX_URL),
    url: r.text(MAX_URL),
    keys: record(KEYS, (key) => r.hex(KEY_SIZES[key])),
  };
}

export function decodeCharter(data: Uint8Array): Charter {
  return decode(data, (r) => {
    r.version();
    const archive = r.hex();
    const roster = r.list(MAX_AUDITORS, readAuditor);
    checkRising(roster, (a, b) => a.id - b.id, "auditors");
    check(r.uint() === PARAMS.length, `a charter must have ${PARAMS.length} parameters`);
    const params = record(PARAMS, () => r.uint());
    const clients = r.list(65536, () => ({ name: r.text(MAX_NAME), key: r.hex() }));
    return { hash: sum("charter", data), archive, roster, params, clients };
  });
}

const jsonText = (value: unknown) => encode.text(json.text(value ?? ""));
const jsonUint = (value: unknown) => encode.uint(json.number(value));
const jsonKey = (value: unknown, size?: number) => fromHex(json.hex(value, size), size);

/** Reads the charter of a genesis file, by way of its binary form, so that both have the same limits. */
export function charterFromJSON(value: unknown): Charter {
  const charter = json.object(value, ["archive", "roster", "params", "clients"]);
  const params = json.object(charter.params, PARAMS);
  const roster = encode.list(json.list(charter.roster), (entry) => {
    const { id, name, peer, url, keys } = json.object(entry, ["id", "name", "peer", "url", "keys"]);
    const named = json.object(keys, KEYS);
    return concat([
      jsonUint(id),
      ...[name, peer, url].map(jsonText),
      ...KEYS.map((key) => jsonKey(named[key], KEY_SIZES[key])),
    ]);
  });
  const clients = encode.list(json.list(charter.clients), (entry) => {
    const { name, key } = json.object(entry, ["name", "key"]);
    return concat([jsonText(name), jsonKey(key)]);
  });
  const values = encode.list(PARAMS, (name) => jsonUint(params[name]));
  return decodeCharter(concat([encode.uint(VERSION), jsonKey(charter.archive), roster, values, clients]));
}
