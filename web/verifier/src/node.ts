// The part of the package that needs Node.js.

import { randomUUID } from "node:crypto";
import { mkdir, open, readdir, readFile, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import type { Memory } from "./memory.js";

const HEAD_FILE = /^(0|[1-9]\d{0,14})\.head$/;
const BULLETIN = ".bulletin";

/**
 * Remembers in a folder. Each head has a file named after its epoch and the highest counts, so processes can share the
 * folder with no lock, and none can lower it.
 */
export function folderMemory(folder: string): Memory {
  const path = (epoch: number) => join(folder, `${epoch}.head`);
  async function epochs(): Promise<number[]> {
    await mkdir(folder, { recursive: true, mode: 0o700 });
    return (await readdir(folder)).filter((name) => HEAD_FILE.test(name)).map((name) => parseInt(name));
  }
  async function sync(): Promise<void> {
    const directory = await open(folder);
    await directory.sync().finally(() => directory.close());
  }

  return {
    async raiseBulletin(serial) {
      await mkdir(folder, { recursive: true, mode: 0o700 });
      await writeFile(join(folder, serial + BULLETIN), "");
      await sync();
      const names = (await readdir(folder)).filter((name) => name.endsWith(BULLETIN)).sort();
      const newest = names.pop()?.slice(0, -BULLETIN.length) ?? serial;
      await Promise.all(names.map((name) => rm(join(folder, name), { force: true })));
      return newest;
    },
    async load() {
      for (;;) {
        const epoch = Math.max(...(await epochs()));
        if (epoch === -Infinity) return undefined;
        try {
          return { epoch, head: new Uint8Array(await readFile(path(epoch))) };
        } catch (error) {
          if ((await epochs()).every((other) => other <= epoch)) throw error; // otherwise it was just replaced
        }
      }
    },
    async raise({ epoch, head }) {
      const older = await epochs();
      if (older.some((other) => other >= epoch)) return;
      const draft = join(folder, `${randomUUID()}.tmp`);
      await writeFile(draft, head, { flush: true });
      await rename(draft, path(epoch));
      await sync();
      await Promise.all(older.map((other) => rm(path(other), { force: true })));
    },
  };
}
