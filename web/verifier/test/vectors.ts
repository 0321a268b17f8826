// The shared test vectors, and their site as a static mirror.

import { readFileSync } from "node:fs";
import { parseGenesis, Site, Verifier, volatileMemory } from "../src/index.js";

/** VECTORS in the environment names a folder inside, with the vectors of later rules. */
export const VECTORS = new URL(`../../../testdata/vectors/${process.env.VECTORS ?? "."}/`, import.meta.url);

export const load = (name: string): unknown => JSON.parse(readFileSync(new URL(`${name}.json`, VECTORS), "utf8"));
export const siteFile = (path: string) => new Uint8Array(readFileSync(new URL(`site/${path}`, VECTORS)));
export const bytes = (hex: string) => new Uint8Array(Buffer.from(hex, "hex"));
export const genesis = parseGenesis(new TextDecoder().decode(siteFile("v1/genesis.json")));

export function flip(data: Uint8Array, index: number): Uint8Array {
  return data.map((byte, i) => (i === index ? byte ^ 1 : byte));
}

/** Serves the vectors' site, with some files replaced. An undefined file is missing. */
export function mirror(replace: Record<string, Uint8Array | undefined> = {}, { ranges = true } = {}): Site {
  function respond(url: URL, init?: RequestInit): Response {
    const path = url.pathname.slice(1);
    const file = path in replace ? replace[path] : path.endsWith("/proof") ? undefined : siteFile(path);
    if (!file) return new Response(null, { status: 404 });
    const range = /(\d+)-(\d+)/.exec(new Headers(init?.headers).get("Range") ?? "");
    if (!range || !ranges) return new Response(file.slice());
    if (Number(range[1]) >= file.length) return new Response(null, { status: 416 });
    return new Response(file.slice(Number(range[1]), Number(range[2]) + 1), { status: 206 });
  }
  return new Site("http://mirror.invalid", { fetch: (url, init) => Promise.resolve(respond(url as URL, init)) });
}

export const verifierOf = (site: Site, memory = volatileMemory()) => new Verifier(genesis, site, memory);

/** Spells a value as the vectors do. */
export function spelled(value: unknown): unknown {
  if (typeof value === "bigint") return Number(value);
  if (Array.isArray(value)) return value.map(spelled);
  if (typeof value !== "object" || value === null) return value;
  const fields = Object.entries(value).filter(([, field]) => field !== undefined);
  return Object.fromEntries(
    fields.map(([name, field]) => [name.replace(/[A-Z]/g, (c) => `_${c.toLowerCase()}`), spelled(field)]),
  );
}
