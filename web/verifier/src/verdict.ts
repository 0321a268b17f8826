// A certified verdict, and the server that is asked for its contents.

import type { Batch } from "./batch.js";
import { prove, sampleItems, verifyItem, verifyRecord, verifyRecordPath } from "./catalog.js";
import { type Charter, versionUnder } from "./charter.js";
import { at, isMissing, Unavailable } from "./errors.js";
import { cutoff, isLate, type Schedule } from "./schedule.js";
import { type Cell, grid } from "./grid.js";
import type { Header } from "./head.js";
import { type Fork, InputFile, lookUp, type Scope } from "./inputs.js";
import type { Row } from "./merkle.js";
import type { ReadAt } from "./pack.js";
import { verifyProof } from "./proof.js";
import {
  type Answer,
  answerFrom,
  copyStatus,
  type Facts,
  formatQuestion,
  type Item,
  type Question,
  stripeIDs,
} from "./question.js";
import * as rows from "./rows.js";
import type { Site } from "./site.js";
import { MAX_STATEMENT_EPOCHS, type PayEntry, verifyStatement } from "./statement.js";
import { listsStripes } from "./stripes.js";
import { type SectionName, Table } from "./table.js";
import { type Hex, Reader } from "./wire.js";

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

  /** An item with its holders, and with any stripes that it lies in. Undefined means proved absent. */
  async item(id: Hex): Promise<Item | undefined> {
    const { item } = await this.ask({ kind: this.mayHaveStripes ? "location" : "item", id });
    if (!item?.layouts) return item;
    const stripes = [];
    for (const named of stripeIDs(item.layouts)) {
      const stripe =
        item.stripes?.find((s) => s.id === named) ?? (await this.ask({ kind: "stripe", id: named })).stripe;
      if (stripe) stripes.push(stripe);
    }
    return { ...item, stripes };
  }

  /** Whether the catalog lists any stripe. It reads the catalog's tree files. */
  async hasStripes(): Promise<boolean> {
    return this.mayHaveStripes && listsStripes(this.fileFacts().recordPath);
  }

  /** Under earlier rules there are none, and servers may not know the questions for them. */
  private get mayHaveStripes(): boolean {
    return versionUnder(this.charter.params.rules) > 1;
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

  /** The providers that have probably lost more than `findings` lists, with the epoch since when. All their copies are suspect. */
  async largeLosses(): Promise<Map<number, number>> {
    return this.numbers("large losses");
  }

  /** Every copy that is lost, unavailable or suspect, but for the other copies of `largeLosses`. */
  async findings(): Promise<rows.Finding[]> {
    return rows.decodeFindings(await this.section("placements"), await this.section("unavailable"));
  }

  /** A sample of `count` items with their holders. `whole` means that the catalog has no others. It downloads all providers. */
  async sample(count: number): Promise<{ items: Item[]; whole: boolean }> {
    const [{ items, whole }, providers, findings, largeLosses, postponed] = await Promise.all([
      sampleItems(this.treeFiles(), this.header.after.catalog, this.header.root, count),
      this.providers(),
      this.findings(),
      this.largeLosses(),
      this.numbers("postponed"),
    ]);
    const byCopy = new Map(findings.map((finding) => [`${finding.item}/${finding.provider}`, finding]));
    const judged = items.map(({ id, size, holders }) => ({
      id,
      size,
      holders: holders.map(({ provider, due }) => {
        const copy = {
          provider: at(providers, provider, "provider"),
          due: Math.max(due, postponed.get(due) ?? 0),
          finding: byCopy.get(`${id}/${provider}`),
          ...(largeLosses.has(provider) && { largeLoss: largeLosses.get(provider) }),
        };
        return { status: copyStatus(copy, this.epoch), ...copy };
      }),
    }));
    return { items: judged, whole };
  }

  /** A provider's pay in this epoch and those back to `from`, newest first. It ends where the server has no statement. */
  async pay(id: number, from: number): Promise<PayEntry[]> {
    const entries: PayEntry[] = [];
    for (let most = MAX_STATEMENT_EPOCHS, to; most > 0 && (to = this.epoch - entries.length) >= from;) {
      const epochs = Math.min(most, to - from + 1);
      try {
        const statement = await this.site.statement(id, to - epochs + 1, to);
        entries.push(
          ...(await verifyStatement(statement, id, epochs, entries.at(-1)?.header.prev ?? this.header.root)),
        );
      } catch (error) {
        if (!isMissing(error)) throw error;
        most = epochs >> 1; // the server may keep only the later ones
      }
    }
    return entries;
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

  /** Reads a section whose keys and values are numbers. */
  private async numbers(name: SectionName): Promise<Map<number, number>> {
    const all = await this.section(name);
    return new Map(all.map((row) => [new Reader(row.key).bigEndian(row.key.length), rows.decodeNumber(row)]));
  }

  private treeFiles(): (seq: number) => ReadAt {
    const trees = new Map<number, ReadAt>();
    return (seq) => {
      const file = trees.get(seq) ?? this.site.file(`v1/catalog/${seq}`);
      trees.set(seq, file);
      return file;
    };
  }

  private fileFacts(): Facts {
    const [{ catalog }, tree] = [this.header.after, this.treeFiles()];
    return {
      query: async (section, query) => (await Table.open(this.table, this.header)).section(section).query(query),
      listing: async (id) => verifyItem(await prove(tree, catalog, "items", id), catalog.root, id),
      record: async (key) => verifyRecord(await prove(tree, catalog, "records", key), catalog.root, key),
      recordPath: async (key) => verifyRecordPath(await prove(tree, catalog, "records", key), catalog.root, key),
      reports: async (auditor, last) => {
        const inputs = await InputFile.open(this.inputs, this);
        return Promise.all(Array.from({ length: last + 1 }, (_, slot) => lookUp(inputs, this, auditor, slot)));
      },
    };
  }
}
