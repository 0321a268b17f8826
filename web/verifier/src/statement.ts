// What one provider earned in consecutive epochs, proved under the last of their verdicts (protocol.md, "Statements").

import { check, Refused } from "./errors.js";
import { type Header, MAX_HEAD, readHeader } from "./head.js";
import { openExcerpt } from "./proof.js";
import * as rows from "./rows.js";
import { concat, decode, encode, type Hex, utf8 } from "./wire.js";

export const MAX_STATEMENT_EPOCHS = 128;
/** It holds both before and after compression. */
export const MAX_STATEMENT_BYTES = MAX_STATEMENT_EPOCHS * (16 << 10);

/** What one verdict says about a provider's pay. */
export interface PayEntry {
  header: Header;
  /** Missing if it had not joined. */
  provider?: rows.ProviderRow;
  held: number;
  jobPay?: rows.JobPay;
  /** These two are missing before rules 7. */
  seen?: rows.Seen;
  earned?: rows.Earned;
  /** Missing unless its payee has changed in the last 34 epochs. */
  formerPayees?: rows.FormerPayee[];
}

async function gunzip(data: Uint8Array): Promise<Uint8Array> {
  const reader = new Blob([data.slice()]).stream().pipeThrough(new DecompressionStream("gzip")).getReader();
  const next = () => reader.read().catch(() => Promise.reject(new Refused("the statement is not valid gzip")));
  const pieces = [];
  for (let size = 0, piece; (piece = (await next()).value); pieces.push(piece))
    check((size += piece.length) <= MAX_STATEMENT_BYTES, "the statement is too long");
  return concat(pieces);
}

/** Returns the entries of so many epochs, newest first. The newest has the trusted root. */
export async function verifyStatement(data: Uint8Array, id: number, epochs: number, root: Hex): Promise<PayEntry[]> {
  const parts = decode(await gunzip(data), (r) => {
    r.version();
    return r.list(MAX_STATEMENT_EPOCHS, () => ({ header: decode(r.bytes(MAX_HEAD), readHeader), excerpt: r.bytes() }));
  });
  check(parts.length === epochs, `the statement has ${parts.length} epochs, and not ${epochs}`);
  const entries: PayEntry[] = [];
  for (const { header, excerpt } of parts.reverse()) {
    const trusted = entries.at(-1)?.header.prev ?? root;
    check(header.root === trusted, "the statement has a verdict that later ones do not build on");
    const [query, own] = [openExcerpt(excerpt, header), { key: encode.be32(id) }];
    const [[row], [jobPay]] = [await query("providers", own), await query("job pay", own)];
    const provider = row && rows.decodeProvider(row);
    const [held] = provider && (provider.unverified || provider.disputed) ? await query("held", own) : [];
    const [[seen], [earned]] = [await query("seen", { key: utf8("seen") }), await query("earned", own)];
    const formerPayees = (await query("former payees", { ...own, prefix: true })).map(rows.decodeFormerPayee);
    entries.push({
      header,
      provider,
      held: rows.decodeNumber(held),
      jobPay: jobPay && rows.decodeJobPay(jobPay),
      ...(seen && { seen: rows.decodeSeen(seen), earned: rows.decodeEarned(earned) }),
      ...(formerPayees.length > 0 && { formerPayees }),
    });
  }
  return entries;
}
