// What a genesis must satisfy beyond its format, or it would void a promise. Go refuses the same, and
// testdata/geneses.json holds both to that.

import type { Auditor, Charter } from "./charter.js";
import { MAX_NAME } from "./charter.js";
import { check } from "./errors.js";
import type { Schedule } from "./schedule.js";
import { utf8 } from "./wire.js";

const MIN_AUDITORS = 4;
const STANDARD_SLOTS = 10;
const STANDARD_ANSWER_MS = 5000;
const MONTH_MS = 31 * 24 * 3_600_000;

const RANGES: Record<keyof Charter["params"], [number, number]> = {
  rules: [1, 2 ** 16],
  answer_ms: [10, 60_000],
  min_runs: [1, 10_000],
  placements_per_run: [100, 2 ** 40],
  contest_extra: [0, 100],
  batch_providers: [1000, 2 ** 22],
  copy_epochs: [0, 2 ** 20],
  rerun_percent: [1, 100],
  job_reward_percent: [0, 100],
  cheat_epochs: [1, 2 ** 20],
  job_ms: [100, 3_600_000],
  job_memory_bytes: [2 ** 20, 2 ** 32],
  job_input_bytes: [2 ** 10, 2 ** 32],
  job_output_bytes: [2 ** 10, 2 ** 30],
  job_module_bytes: [2 ** 10, 2 ** 26],
};

const HOST_AND_PORT = /^(\[[^[\]]*\]|[^:[\]]*):[^:[\]]*$/;
// The URL class would mend much that Go refuses, and refuse some that Go takes.
const BASE_URL = /^https?:\/\/(\[[^\]/?#@]+\]|[^/?#@:[\\ ]+)(:\d*)?(\/([^?#%]|%[0-9a-f]{2})*)?\??#?$/i;
const ASCII_CONTROL = /[^ -~\x80-\uffff]/;

export function checkLimits(name: string, test: boolean, schedule: Schedule, charter: Charter): void {
  checkName(name);
  checkSchedule(schedule, test);
  checkRoster(charter.roster);
  for (const [param, [low, high]] of Object.entries(RANGES))
    checkRange(`parameter ${param}`, charter.params[param as keyof typeof RANGES], low, high);
  const answerMs = charter.params.answer_ms;
  check(test || answerMs >= STANDARD_ANSWER_MS, `answer_ms is under ${STANDARD_ANSWER_MS}`);
  check(answerMs * schedule.slots <= schedule.epochMs, "the time to answer does not fit in a slot");
  check(answerMs < schedule.graceMs, "the time to answer is not under the grace before cutoff");
}

function checkRange(what: string, value: number, low: number, high: number): void {
  check(low <= value && value <= high, `${what} is ${value}; it must be from ${low} to ${high}`);
}

function checkName(name: string): void {
  check(
    name !== "" && utf8(name).length <= MAX_NAME && !/\p{Cc}/u.test(name),
    `a name must be 1 to ${MAX_NAME} bytes with no control characters`,
  );
}

function checkSchedule(s: Schedule, test: boolean): void {
  checkRange("the first epoch", s.firstEpoch, 1, 2 ** 40);
  checkRange("the start time", s.startUnixMs, 0, 2 ** 43);
  checkRange("the number of slots", s.slots, 1, 16);
  check(test || s.slots === STANDARD_SLOTS, `only a test mesh may have other than ${STANDARD_SLOTS} slots`);
  checkRange("epoch_ms", s.epochMs, 100, MONTH_MS);
  checkRange("grace_ms", s.graceMs, 1, Math.floor(s.epochMs / 3));
}

function checkRoster(roster: Auditor[]): void {
  check(roster.length >= MIN_AUDITORS, `the roster has ${roster.length} auditors; it needs ${MIN_AUDITORS}`);
  const taken = new Set<string>();
  for (const { id, name, peer, url, keys } of roster) {
    checkName(name);
    check(HOST_AND_PORT.test(peer), `the peer address of auditor ${id} is not host:port`);
    check(BASE_URL.test(url) && !ASCII_CONTROL.test(url), `the URL of auditor ${id} is not an http or https base URL`);
    for (const unique of [`name ${name}`, `sign ${keys.sign}`, `vrf ${keys.vrf}`, `bls ${keys.bls}`]) {
      check(!taken.has(unique), `auditor ${id} shares a name or key with another; one party would hold two votes`);
      taken.add(unique);
    }
  }
}
