// A certified verdict, and the server that is asked for its contents.

import type { Batch } from "./batch.js";
import { proveItem, verifyItem } from "./catalog.js";
import type { Charter } from "./charter.js";
import { isMissing, Unavailable } from "./errors.js";
import { cutoff, isLate, type Schedule } from "./genesis.js";
import { type Cell, grid } from "./grid.js";
import type { Header } from "./head.js";
import { type Fork, InputFile, lookUp, type Scope } from "./inputs.js";
import type { Row } from "./merkle.js";
import type { ReadAt } from "./pack.js";
import { verifyProof } from "./proof.js";
import { type Answer, answerFrom, type Facts, formatQuestion, type Item, type Question } from "./question.js";
import * as rows from "./rows.js";
import type { Site } from "./site.js";
import { type SectionName, Table } from "./table.js";
import type { Hex } from "./wire.js";

/** Every method checks what it returns against the header. It throws Refused if the server lied, or else Unavailable. */
export class Verdict implements Scope {
  private readonly table: ReadAt;
  private readonly inputs: ReadAt;

  /** The header must be trusted already. `Verifier` makes these. */
  constructor(
    readonly header: Header,
    readonly charter: Charter,
    private readonly schedule: Schedule,
    private readonly site: Site,
  ) {
    this.table = site.file(`v1/epochs/${header.epoch}/table`);
    this.inputs = site.file(`v1/epochs/${header.epoch}/inputs`);
  }

  get epoch(): number {
    return this.header.epoch;
  }

  /** Milliseconds since the epoch's cutoff. */
  age(now = Date.now()): number {
    return now - cutoff(this.schedule, this.epoch);
  }

  /** Whether the next verdict is overdue. */
  isLate(now = Date.now()): boolean {
    return isLate(this.schedule, this.epoch, now);
  }

  /** Whether under half of the audited providers are verified. Treat such a verdict as a late one. */
  get isThin(): boolean {
    return this.header.sections.some(({ name }) => name === "thin");
  }

  /** Asks the server for a proof. If it builds none, the answer comes from ranges of its files. */
  async ask(question: Question): Promise<Answer> {
    try {
      const proof = await this.site.proof(this.epoch, formatQuestion(question));
      return await verifyProof(proof, this, question);
    } catch (error) {
      // Some sites give their front page for any path that they lack.
      if (!isMissing(error) && !(error instanceof Unavailable && error.status === 200)) throw error;
      return answerFrom(this.fileFacts(), this.header, question);
    }
  }

  /** A provider by ID or by name. Undefined means proved absent. */
  async provider(which: number | string): Promise<rows.ProviderRow | undefined> {
    return (await this.ask(typeof which === "number" ? { kind: "provider", id: which } : { kind: "name", name: which }))
      .provider;
  }

  /** An item with its holders. Undefined means proved absent. */
  async item(id: Hex): Promise<Item | undefined> {
    return (await this.ask({ kind: "item", id })).item;
  }

  async totals(): Promise<rows.Totals | undefined> {
    return (await this.ask({ kind: "totals" })).totals;
  }

  /** Downloads the whole section: about 5 MB for 40,000 providers. */
  async providers(): Promise<rows.ProviderRow[]> {
    return (await this.section("providers")).map(rows.decodeProvider);
  }

  async auditors(): Promise<rows.AuditorRow[]> {
    return (await this.section("auditors")).map(rows.decodeAuditor);
  }

  /** Every copy that is lost, unavailable or suspect. */
  async findings(): Promise<rows.Finding[]> {
    return rows.decodeFindings(await this.section("placements"), await this.section("unavailable"));
  }

  /** How many bytes `reports` would download, by the server's account. */
  async reportsSize(): Promise<number> {
    return (await InputFile.open(this.inputs, this)).pack.size;
  }

  /** Downloads the whole input set. */
  async reports(): Promise<{ batches: Batch[]; forks: Fork[] }> {
    return (await InputFile.open(this.inputs, this)).all();
  }

  /** A provider's outcomes by seat and slot, from the result of `reports`. */
  grid(reports: { batches: Batch[]; forks: Fork[] }, provider: rows.ProviderRow): Cell[][] {
    return grid(this, this.schedule.slots, reports, provider);
  }

  private async section(name: SectionName): Promise<Row[]> {
    return (await Table.open(this.table, this.header)).section(name).all();
  }

  private fileFacts(): Facts {
    const { catalog } = this.header.after;
    const trees = new Map<number, ReadAt>();
    const tree = (seq: number) => {
      const file = trees.get(seq) ?? this.site.file(`v1/catalog/${seq}`);
      trees.set(seq, file);
      return file;
    };
    return {
      query: async (section, query) => (await Table.open(this.table, this.header)).section(section).query(query),
      listing: async (id) => verifyItem(await proveItem(tree, catalog, id), catalog.root, id),
      reports: async (auditor, last) => {
        const inputs = await InputFile.open(this.inputs, this);
        return Promise.all(Array.from({ length: last + 1 }, (_, slot) => lookUp(inputs, this, auditor, slot)));
      },
    };
  }
}
