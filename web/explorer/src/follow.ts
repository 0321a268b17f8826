// Keeps the newest verdict, and the time, current.

import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import { call, prepare } from "./client.js";
import type { Failure, Result } from "./messages.js";

export type Mesh = Result<"mesh">;
export type View = Result<"latest">;

/** What every page is about. */
export interface Shown {
  mesh: Mesh;
  view: View;
  /** The newest epoch, on a page that is held at one. */
  latest?: number | undefined;
}

/** A static mirror answers at once, so requests for the next verdict are at least this far apart. */
const POLL_MS = 3000;

/** How long a verdict stays on the page while the figures of the next are checked. */
const PREPARE_MS = 20_000;

/** A failure does not displace the last verdict: that one is still the newest known. */
export function useLatest(): { view?: View; failure?: Failure } {
  const [state, setState] = useState<ReturnType<typeof useLatest>>({});
  useLayoutEffect(() => {
    let wanted = true;
    async function poll(known?: View) {
      const asked = performance.now();
      const { done, failure } = await call("latest", known?.epoch);
      const view = done && done.value.root !== known?.root ? done.value : known;
      if (known && view && view !== known)
        await Promise.race([prepare(known.root, view.root), new Promise((end) => setTimeout(end, PREPARE_MS))]);
      setState({ view, failure });
      if (wanted) setTimeout(() => void poll(view), asked + POLL_MS - performance.now());
    }
    void poll();
    return () => (wanted = false);
  }, []);
  return state;
}

export function useNow(): number {
  const [, setTick] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTick((tick) => tick + 1), 1000);
    return () => clearInterval(timer);
  }, []);
  return Date.now();
}
