// Which mesh this browser expects at this address.

import { parseHash } from "./format.js";
import { link } from "./route.js";

const KEY = `auditmesh pin ${new URL(".", location.href).pathname}`;

export interface Pin {
  id: string;
  /** The user gave this fingerprint. Otherwise it is only the first that was seen. */
  confirmed: boolean;
  /** It is only in the address, and was not pinned, since it does not match. */
  linked?: boolean;
  /** The browser would not store it. */
  unsaved?: boolean;
}

// A browser may deny storage to the page, or have no room.
function savePin(pin: Pin): boolean {
  try {
    localStorage.setItem(KEY, JSON.stringify(pin));
    return true;
  } catch {
    return false;
  }
}

function loadPin(): Pin | null {
  try {
    return JSON.parse(localStorage.getItem(KEY) ?? "null") as Pin | null;
  } catch {
    return null;
  }
}

/** Puts a fingerprint before the #, where it outlasts the page's links and a reload. */
function keepInAddress(fingerprint: string): void {
  const address = new URL(location.href);
  address.searchParams.set("mesh", fingerprint);
  history.replaceState(null, "", address);
}

/**
 * Compares a server's mesh with the stored pin and those in the address, and returns the first that differs, or else
 * the one that holds. With nothing stored, it pins this mesh.
 */
export function checkPin(id: string, linked: string[]): Pin {
  const stored = loadPin();
  if (stored && stored.id !== id) return stored;
  const other = linked.find((text) => parseHash(text) !== id);
  if (other !== undefined) {
    keepInAddress(other);
    return { id: other, confirmed: true, linked: true };
  }
  const pin = { id, confirmed: linked.length > 0 || (stored?.confirmed ?? false) };
  return { ...pin, unsaved: !savePin(pin) };
}

/** Pins a fingerprint that the user gave, in place of any other, and starts afresh. */
export function repin(id: string): void {
  const address = new URL(location.href);
  if (savePin({ id, confirmed: true })) address.searchParams.delete("mesh");
  else address.searchParams.set("mesh", id);
  address.hash = link({});
  history.replaceState(null, "", address);
  location.reload();
}
