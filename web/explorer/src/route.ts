// Addresses are in the fragment, as in #/providers/7?epoch=12, so that a static server needs no rules.

import { useEffect, useState } from "preact/hooks";

export interface Route {
  page: string;
  subject?: string;
  /** Missing for the latest verdict. */
  epoch?: number;
  /** What was given as the epoch, if that is not a number. */
  badEpoch?: string;
  /** The fingerprint that the address gives, in any part. If it gives several, they must all match. */
  meshes: string[];
}

export const parseNumber = (text?: string | null): number | undefined =>
  text && /^\d{1,15}$/.test(text) ? Number(text) : undefined;

/** An epoch before the # is moved behind it, where links can change it. */
function moveEpoch(): void {
  const address = new URL(location.href);
  const epoch = address.searchParams.get("epoch");
  if (epoch === null) return;
  address.searchParams.delete("epoch");
  address.hash = `${address.hash || "/"}${address.hash.includes("?") ? "&" : "?"}${new URLSearchParams({ epoch })}`;
  history.replaceState(null, "", address);
}
moveEpoch();

function current(): Route {
  const fragment = location.hash.replace(/^#\/?/, "").replace(/^(?=[0-9a-f]{64}$)/i, "mesh=");
  const [, path = "", query] = /^((?:(?!mesh=)[^?&])*)(.*)$/.exec(fragment) ?? [];
  const [page = "", subject] = path.split("/");
  const params = new URLSearchParams(query);
  const given = params.get("epoch") ?? undefined;
  const epoch = parseNumber(given);
  const meshes = [...new URLSearchParams(location.search).getAll("mesh"), ...params.getAll("mesh")];
  return { page, subject, epoch, badEpoch: epoch === undefined ? given : undefined, meshes };
}

/** A link to a page, in the epoch now shown unless `change` says otherwise. */
export function link(change: Partial<Route>): string {
  const { page, subject, epoch } = { ...current(), ...("page" in change && { subject: undefined }), ...change };
  return `#/${page}${subject ? `/${subject}` : ""}${epoch === undefined ? "" : `?epoch=${epoch}`}`;
}

/**
 * Each of these makes a new route, against which the pin is checked again. Back and Forward can change the address
 * before the # alone, or bring a frozen page back, and another tab can change the stored pin.
 */
const ROUTE_EVENTS = ["hashchange", "popstate", "pageshow", "storage"];

export function useRoute(): Route {
  const [route, setRoute] = useState(current);
  useEffect(() => {
    const update = () => setRoute(current());
    for (const name of ROUTE_EVENTS) addEventListener(name, update);
    update();
    return () => ROUTE_EVENTS.forEach((name) => removeEventListener(name, update));
  }, []);
  useEffect(() => scrollTo(0, 0), [route.page, route.subject]);
  return route;
}
