// Proofs that a server built, alone or in an evidence file (protocol.md, "Proofs" and "Evidence files").

import { checkSignature } from "./batch.js";
import { verifyItem, verifyRecord, verifyRecordPath } from "./catalog.js";
import { decodeCharter } from "./charter.js";
import { check } from "./errors.js";
import { Follower } from "./follow.js";
import type { Genesis } from "./genesis.js";
import { decodeHead, type Header, origin } from "./head.js";
import { InputFile, lookUp, openBatchProof, type Scope } from "./inputs.js";
import * as json from "./json.js";
import { openMapProof } from "./merkle.js";
import { inMemory } from "./pack.js";
import { type Answer, answerFrom, type Facts, parseQuestion, type Question } from "./question.js";
import { Table } from "./table.js";
import { decode, Reader, VERSION } from "./wire.js";

/** An excerpt leaves a section empty to say nothing about it. */
const orNoRows = (proof: Uint8Array) => (proof.length > 0 ? proof : Uint8Array.of(0));

/** Checks an excerpt of a table under its trusted header, and returns the function that reads its rows. */
export function openExcerpt(excerpt: Uint8Array, header: Header): Facts["query"] {
  const sections = decode(
    excerpt,
    (r) => new Map(header.sections.map((section) => [section.name, openMapProof(orNoRows(r.bytes()), section)])),
  );
  return async (section, query) => (await sections.get(section)?.query(query)) ?? [];
}

/** Checks a proof under a trusted header, and returns what it proves. */
export async function verifyProof(proof: Uint8Array, scope: Scope, question: Question): Promise<Answer> {
  const { header } = scope;
  const { excerpt, attached } = decode(proof, (r) => {
    r.version();
    return { excerpt: r.bytes(), attached: r.bytes() };
  });
  const ofStripes = ["layout", "location", "stripe"].includes(question.kind);
  check(
    attached.length === 0 || ofStripes || ["item", "record", "observation", "run"].includes(question.kind),
    "the proof has an attachment that is not called for",
  );
  // A question about stripes has many of the catalog's proofs, in the order in which they are needed.
  const series = new Reader(attached);
  const next = () => (ofStripes ? series.bytes() : attached);
  const facts: Facts = {
    query: openExcerpt(excerpt, header),
    listing: (id) => Promise.resolve(verifyItem(next(), header.after.catalog.root, id)),
    record: (key) => Promise.resolve(verifyRecord(attached, header.after.catalog.root, key)),
    recordPath: (key) => Promise.resolve(verifyRecordPath(next(), header.after.catalog.root, key)),
    reports(auditor, last) {
      const proofs = decode(attached, (r) => Array.from({ length: last + 1 }, () => openBatchProof(r.bytes(), header)));
      return Promise.all(
        proofs.map(async (inputs, slot) => {
          const found = await lookUp(inputs, scope, auditor, slot);
          check(found.batch ?? found.fork ?? !inputs.hasBody, "the proof has a batch that is not called for");
          return found;
        }),
      );
    },
  };
  const answer = await answerFrom(facts, header, question);
  check(!ofStripes || series.left === 0, "the proof has a part of the catalog that is not called for");
  return answer;
}

/** Checks every byte of a table's file. */
export async function verifyTable(file: Uint8Array, header: Header): Promise<void> {
  const table = await Table.open(inMemory(file), header);
  check(table.pack.size === file.length, "the table's parts do not add up to its size");
  for (const { name } of header.sections) await table.section(name).all();
}

/** Checks every byte of an input set's file, signatures included. */
export async function verifyInputs(file: Uint8Array, scope: Scope): Promise<void> {
  const inputs = await InputFile.open(inMemory(file), scope);
  check(inputs.pack.size === file.length, "the input set's parts do not add up to its size");
  for (const batch of (await inputs.all()).batches) checkSignature(batch, scope.charter);
}

/** Checks an evidence file with nothing but the genesis. */
export async function verifyEvidence(text: string, genesis: Genesis): Promise<{ header: Header; answers: Answer[] }> {
  const file = json.object(json.parse(text, "the evidence"), [
    "version",
    "mesh",
    "head",
    "handovers",
    "charters",
    "proofs",
    "inputs",
  ]);
  check(file.version === VERSION, "the evidence has a version unknown to this verifier");
  check(file.mesh === genesis.id, "the evidence is of another mesh");
  const finder = <K>(list: unknown, what: string, keyOf: (data: Uint8Array) => K) => {
    const files = new Map(
      json
        .list(list)
        .map(json.base64)
        .map((data) => [keyOf(data), data]),
    );
    return (key: K) => {
      const data = files.get(key);
      check(data, `the evidence lacks ${what} ${String(key)}`);
      return Promise.resolve(data);
    };
  };
  const follower = new Follower(genesis, {
    head: finder(file.handovers, "the handover of epoch", (data) => decodeHead(data).header.epoch),
    charter: finder(file.charters, "the charter", (data) => decodeCharter(data).hash),
  });
  const head = decodeHead(json.base64(file.head));
  await follower.follow(origin(genesis), head);

  const scope = { header: head.header, charter: await follower.charter(head.header.terms.charter) };
  const answers = [];
  for (const entry of json.list(file.proofs)) {
    const { question, proof } = json.object(entry, ["question", "proof"]);
    answers.push(await verifyProof(json.base64(proof), scope, parseQuestion(json.text(question))));
  }
  if (file.inputs !== undefined) await verifyInputs(json.base64(file.inputs), scope);
  return { header: head.header, answers };
}
