// From a trusted header to a newer one, through changes of roster (protocol.md, "Following the roster").

import { type Charter, decodeCharter } from "./charter.js";
import { KeyRing } from "./crypto.js";
import { check } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { cutoff } from "./schedule.js";
import { type Aggregate, checkCertificate, checkQuorum, decodeHead, type Head, type Header } from "./head.js";
import type { Hex } from "./wire.js";

/** How many more handovers a chain may have than epochs have passed, since the clock may be slow. */
const SPARE_HANDOVERS = 10_000;

/** Supplies what following needs. It is not trusted. */
export interface PathSource {
  head(epoch: number): Promise<Uint8Array>;
  charter(hash: Hex): Promise<Uint8Array>;
}

export class Follower {
  private readonly charters = new Map<Hex, Charter>();
  private readonly ring = new KeyRing();

  constructor(
    private readonly genesis: Genesis,
    private readonly source: PathSource,
  ) {
    this.charters.set(genesis.charter.hash, genesis.charter);
  }

  /** Returns the charter with a hash, which must come from a trusted header. */
  async charter(hash: Hex): Promise<Charter> {
    const charter = this.charters.get(hash) ?? decodeCharter(await this.source.charter(hash));
    check(charter.hash === hash, "a charter is not the one that the verdict names");
    this.charters.set(hash, charter);
    return charter;
  }

  /** Refuses a signature unless a quorum of a trusted charter's roster made it. */
  async checkQuorum(digest: Hex, aggregate: Aggregate, charter: Hex): Promise<void> {
    checkQuorum(digest, aggregate, await this.charter(charter), this.ring);
  }

  /** Refuses a head unless it is newer than `trusted` and signed by the roster that `trusted` leads to. */
  async follow(trusted: Header, head: Head): Promise<void> {
    for (const link of await this.chain(trusted, head)) {
      const { mesh, epoch, terms, prev } = link.header;
      check(mesh === this.genesis.id, "the verdict is of another mesh");
      check(epoch > trusted.epoch, `epoch ${epoch} is not after epoch ${trusted.epoch}`);
      const adjacent = epoch === trusted.epoch + 1;
      const want = adjacent ? trusted.next : trusted.after;
      check(
        terms.charter === want.charter && terms.charterSince === want.charterSince,
        `no verdict hands over to the roster of epoch ${epoch}`,
      );
      check(!adjacent || prev === trusted.root, `epoch ${epoch} does not follow from the trusted verdict`);
      checkCertificate(link, await this.charter(terms.charter), this.ring);
      trusted = link.header;
    }
  }

  /** The handovers since `trusted`, oldest first, and then the head. None is checked yet. */
  private async chain(trusted: Header, head: Head): Promise<Head[]> {
    const chain = [head];
    // An epoch has one handover at most, so no server can lead on for ever.
    const { schedule } = this.genesis;
    const most = SPARE_HANDOVERS + Math.max(Date.now() - cutoff(schedule, trusted.epoch), 0) / schedule.epochMs;
    for (let first = head; first.header.terms.charterSince > trusted.epoch + 1; chain.unshift(first)) {
      const epoch = first.header.terms.charterSince - 1;
      check(epoch < first.header.epoch, "a charter starts after its verdict");
      check(chain.length <= most, "there are more changes of charter than there was time for");
      first = decodeHead(await this.source.head(epoch));
      check(first.header.epoch === epoch, `the handover of epoch ${epoch} is of another epoch`);
    }
    return chain;
  }
}
