// Who audits, and under which parameters (protocol.md, "Charter").

import { sum } from "./crypto.js";
import { check } from "./errors.js";
import { encodeFields, type Field, numberField, readFields } from "./fields.js";
import * as json from "./json.js";
import { checkRising, concat, decode, encode, fromHex, type Hex, type Reader } from "./wire.js";

// prettier-ignore
const PARAMS = [
  "rules", "answer_ms", "min_runs", "placements_per_run", "contest_extra", "batch_providers", "copy_epochs",
  "rerun_percent", "job_reward_percent", "cheat_epochs", "job_ms", "job_memory_bytes", "job_input_bytes",
  "job_output_bytes", "job_module_bytes",
] as const;

/** From these rules on a charter is of version 2, and its parameters are its fields from number 1 on. */
const FIRST_TAGGED_RULES = 7;
/** The field with the archive's root and working keys. Verdicts are signed by the roster, so a verifier only hashes it. */
const ARCHIVE_KEYS_FIELD = 45;
const KNOWN_FIELDS = [...PARAMS.map((_, i) => i + 1), ARCHIVE_KEYS_FIELD];

/** The version of a charter's format, and of a genesis that has it. */
export const versionUnder = (rules: number): number => (rules >= FIRST_TAGGED_RULES ? 2 : 1);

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

function readPlainParams(r: Reader): Charter["params"] {
  check(r.uint() === PARAMS.length, `a charter must have ${PARAMS.length} parameters`);
  return record(PARAMS, () => r.uint());
}

export function decodeCharter(data: Uint8Array): Charter {
  return decode(data, (r) => {
    const version = r.version(2);
    const archive = r.hex();
    const roster = r.list(MAX_AUDITORS, readAuditor);
    checkRising(roster, (a, b) => a.id - b.id, "auditors");
    const plain = version === 1 ? readPlainParams(r) : undefined;
    const clients = r.list(65536, () => ({ name: r.text(MAX_NAME), key: r.hex() }));
    const fields = plain ? [] : readFields(r, "charter", KNOWN_FIELDS);
    const params = plain ?? record(PARAMS, (name) => numberField(fields, PARAMS.indexOf(name) + 1));
    check(version === versionUnder(params.rules), `rules ${params.rules} do not go with format version ${version}`);
    return { hash: sum("charter", data), archive, roster, params, clients };
  });
}

const jsonText = (value: unknown) => encode.text(json.text(value ?? ""));
const jsonUint = (value: unknown) => encode.uint(json.number(value));
const jsonKey = (value: unknown, size?: number) => fromHex(json.hex(value, size), size);

/** A genesis file has the fields other than the parameters in hex. */
function fieldsFromJSON(value: unknown): Field[] {
  const digits = json.text(value ?? "");
  if (digits === "") return [];
  return decode(jsonKey(digits, Math.floor(digits.length / 2)), (r) => readFields(r, "charter", KNOWN_FIELDS));
}

/** Reads the charter of a genesis file, by way of its binary form, so that both have the same limits. */
export function charterFromJSON(value: unknown): Charter {
  const charter = json.object(value, ["archive", "roster", "params", "clients", "fields"]);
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
  const version = versionUnder(json.number(params.rules));
  const start = [encode.uint(version), jsonKey(charter.archive), roster];
  const fields = fieldsFromJSON(charter.fields);
  if (version === 1) {
    check(fields.length === 0, `a charter has tagged fields only from rules ${FIRST_TAGGED_RULES} on`);
    return decodeCharter(concat([...start, encode.list(PARAMS, (name) => jsonUint(params[name])), clients]));
  }
  for (const [i, name] of PARAMS.entries())
    if (json.number(params[name]) > 0) fields.push({ number: i + 1, required: true, value: jsonUint(params[name]) });
  return decodeCharter(concat([...start, clients, encodeFields(fields)]));
}
