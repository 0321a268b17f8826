// The part of the package that needs a browser.

import type { Memory, Remembered } from "./memory.js";

const STORE = "heads";

/** Remembers in IndexedDB, under a name. Tabs and workers may share it. */
export function browserMemory(name: string): Memory {
  const database = new Promise<IDBDatabase>((resolve, reject) => {
    const request = indexedDB.open("auditmesh");
    request.onupgradeneeded = () => request.result.createObjectStore(STORE);
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error ?? new Error("IndexedDB did not open"));
  });

  /** Reads an entry and raises it in one transaction, so that a slower tab cannot lower it. */
  async function exchange<T>(key: string, entry?: T, isBelow?: (kept: T) => boolean): Promise<T | undefined> {
    const transaction = (await database).transaction(STORE, entry ? "readwrite" : "readonly", { durability: "strict" });
    const store = transaction.objectStore(STORE);
    const read = store.get(key) as IDBRequest<T | undefined>;
    read.onsuccess = () => {
      if (entry && (read.result === undefined || isBelow?.(read.result))) store.put(entry, key);
    };
    return new Promise((resolve, reject) => {
      transaction.oncomplete = () => resolve(read.result);
      transaction.onabort = () => reject(transaction.error ?? new Error("IndexedDB gave up a transaction"));
    });
  }

  return {
    load: () => exchange<Remembered>(name),
    async raise(entry) {
      await exchange(name, entry, (kept) => kept.epoch < entry.epoch);
    },
    async raiseBulletin(serial) {
      const kept = (await exchange(`${name} bulletin`, serial, (kept) => kept < serial)) ?? "";
      return kept > serial ? kept : serial;
    },
  };
}
