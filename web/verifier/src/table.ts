// A verdict's file (protocol.md, "Tables").

import { check } from "./errors.js";
import { type Header, readHeader } from "./head.js";
import { EMPTY } from "./merkle.js";
import { Pack, Part, type ReadAt } from "./pack.js";
import { decodeID } from "./rows.js";
import { StoredMap } from "./stored.js";
import { decode } from "./wire.js";

export type SectionName =
  | "providers"
  | "names"
  | "auditors"
  | "placements"
  | "unavailable"
  | "large losses"
  | "wrong jobs"
  | "totals"
  | "coverage"
  | "held"
  | "seen"
  | "earned"
  | "job pay"
  | "former payees"
  | "copies"
  | "postponed";

/** A table under a trusted header. Only what is asked for is read. */
export class Table {
  private constructor(
    private readonly file: ReadAt,
    private readonly header: Header,
    readonly pack: Pack,
  ) {}

  static async open(file: ReadAt, header: Header): Promise<Table> {
    const pack = await Pack.open(file, 1 + header.sections.length);
    check(decode(await pack.part(0).read(), readHeader).root === header.root, "the table is of another verdict");
    return new Table(file, header, pack);
  }

  /** A section that the header does not list is empty. */
  section(name: string): StoredMap {
    const index = this.header.sections.findIndex((section) => section.name === name);
    const commitment = this.header.sections[index];
    if (!commitment) return new StoredMap(new Part(this.file, 0, 0), EMPTY);
    return new StoredMap(this.pack.part(1 + index), commitment, name === "providers" ? decodeID : undefined);
  }
}
