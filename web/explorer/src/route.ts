// Addresses are in the fragment, as in #/providers/7?epoch=12, so that a static server needs no rules.

import { useEffect, useState } from "preact/hooks";

export interface Route {
  page: string;
  subject?: string;
  /** Missing for the latest verdict. */
  epoch?: number;
}

export const parseNumber = (text?: string | null): number | undefined =>
  text && /^\d{1,15}$/.test(text) ? Number(text) : undefined;

function current(): Route {
  const [path = "", query] = location.hash.replace(/^#\/?/, "").split("?");
  const [page = "", subject] = path.split("/");
  return { page, subject, epoch: parseNumber(new URLSearchParams(query).get("epoch")) };
}

/** A link to a page, in the epoch now shown unless `change` says otherwise. */
export function link(change: Partial<Route>): string {
  const { page, subject, epoch } = { ...current(), ...("page" in change && { subject: undefined }), ...change };
  return `#/${page}${subject ? `/${subject}` : ""}${epoch === undefined ? "" : `?epoch=${epoch}`}`;
}

export function useRoute(): Route {
  const [route, setRoute] = useState(current);
  useEffect(() => {
    const update = () => setRoute(current());
    addEventListener("hashchange", update);
    update();
    return () => removeEventListener("hashchange", update);
  }, []);
  useEffect(() => scrollTo(0, 0), [route.page, route.subject]);
  return route;
}
