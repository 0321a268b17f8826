// The page's side of the worker.

import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import type { Call, Failure, Method, Reply, Result } from "./messages.js";
import type { Service } from "./service.js";

/** Where verdicts come from: the server that the address names, or else the one that served the page. */
export const server = new URLSearchParams(location.search).get("server") ?? new URL("..", location.href).href;

/** How something turned out. Both fields are missing while it is being checked. */
export interface Outcome<T> {
  done?: { value: T };
  failure?: Failure;
  /** The value is of an earlier verdict, and is shown until that of the new one is checked. */
  stale?: boolean;
}

declare const trustedTypes:
  { createPolicy(name: string, rules: object): { createScriptURL(url: string): string } } | undefined;

function startWorker(): Worker {
  const rules = { createScriptURL: () => "worker.js" };
  const policy = typeof trustedTypes === "undefined" ? rules : trustedTypes.createPolicy("worker", rules);
  return new Worker(policy.createScriptURL(""));
}

const worker = startWorker();
const waiting = new Map<number, (outcome: Outcome<unknown>) => void>();
const progress = new Set<(bytes: number) => void>();
let calls = 0;

worker.onmessage = ({ data }: MessageEvent<Reply>) => {
  if ("received" in data) {
    for (const tell of progress) tell(data.received);
    return;
  }
  waiting.get(data.id)?.("failure" in data ? { failure: data.failure } : { done: { value: data.result } });
  waiting.delete(data.id);
};

const crashed = new Promise<Outcome<never>>((resolve) => {
  worker.onerror = () => resolve({ failure: { refused: false, message: "the verifier's script did not run" } });
});

export function call<M extends Method>(method: M, ...args: Parameters<Service[M]>): Promise<Outcome<Result<M>>> {
  const id = calls++;
  worker.postMessage({ id, server, method, args } satisfies Call);
  return new Promise((resolve) => {
    waiting.set(id, resolve as (outcome: Outcome<unknown>) => void);
    void crashed.then(resolve);
  });
}

/** An input set larger than this is downloaded only on request. */
export const AUTOMATIC_BYTES = 4e6;
const NEEDS_INPUT_SET: Method[] = ["grid", "observation"];

/** The calls whose results are on the page, and the results that `prepare` has fetched for the next verdict. */
const shown = new Set<{ method: Method; args: unknown[] }>();
let prepared = new Map<string, Outcome<unknown>>();

const keyOf = (method: Method, args: unknown[]) => JSON.stringify([method, args]);

/** Checks, under the verdict with root `next`, all that the page shows under `root`, so that it can change at once. */
export async function prepare(root: string, next: string): Promise<void> {
  const results = (prepared = new Map<string, Outcome<unknown>>());
  const fits = async () => ((await call("reportsSize", next)).done?.value ?? Infinity) <= AUTOMATIC_BYTES;
  const wanted = [...shown].filter(({ args }) => args[0] === root);
  await Promise.all(
    wanted.map(async ({ method, args }) => {
      if (NEEDS_INPUT_SET.includes(method) && !(await fits())) return;
      const again = args.with(0, next) as Parameters<Service[Method]>;
      const outcome = await call(method, ...again);
      if (outcome.done) results.set(keyOf(method, again), outcome);
    }),
  );
}

const FIRST_RETRY_MS = 1000;
const LONGEST_RETRY_MS = 30_000;

/**
 * Calls the worker whenever the arguments change, and again while the server does not deliver. To avoid a stale value
 * in between, give the component a key.
 */
export function useCall<M extends Method>(method: M, ...args: Parameters<Service[M]>): Outcome<Result<M>> {
  const key = keyOf(method, args);
  const ready = prepared.get(key) as Outcome<Result<M>> | undefined;
  const [last, setLast] = useState<{ key: string; outcome: Outcome<Result<M>> }>();
  // A plain effect would wait for a frame first, at each level of calls that depend on one another.
  useLayoutEffect(() => {
    let wanted = true;
    async function attempt(pause: number) {
      const outcome = ready ?? (await call(method, ...args));
      if (!wanted) return;
      setLast({ key, outcome });
      if (outcome.failure?.status !== undefined)
        setTimeout(() => wanted && void attempt(Math.min(2 * pause, LONGEST_RETRY_MS)), pause);
    }
    const onPage = { method, args };
    shown.add(onPage);
    void attempt(FIRST_RETRY_MS);
    return () => {
      wanted = false;
      shown.delete(onPage);
    };
  }, [key]);
  return last?.key === key ? last.outcome : (ready ?? { done: last?.outcome.done, stale: true });
}

/** The bytes that have arrived since the component appeared. */
export function useReceived(): number {
  const [received, setReceived] = useState(0);
  useEffect(() => {
    const tell = (bytes: number) => setReceived((total) => total + bytes);
    progress.add(tell);
    return () => progress.delete(tell);
  }, []);
  return received;
}
