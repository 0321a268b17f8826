// Follows one mesh through one server, and never goes back.

import { type Bulletin, charterOf, decodeBulletin, serialOf } from "./bulletin.js";
import type { Charter } from "./charter.js";
import { verifyPossession } from "./crypto.js";
import { check, isMissing } from "./errors.js";
import { Follower } from "./follow.js";
import type { Genesis } from "./genesis.js";
import { decodeExpired, decodeHead, type Head, type Header, origin, signingSeats } from "./head.js";
import { type Memory, volatileMemory } from "./memory.js";
import type { Site } from "./site.js";
import { Verdict } from "./verdict.js";
import type { Hex } from "./wire.js";

/** A verdict whose own certificate was checked. `signers` are seats. */
export type Certified = Verdict & { signers: number[] };

const notBuiltOn = (epoch: number) => `the server's epoch ${epoch} is not the one that epoch ${epoch + 1} builds on`;

/**
 * Whether a head, which is signed under `charter`, lists more signers from a trusted roster than may lie. The others
 * must prove their keys, or a forged charter could have one that cancels the roster's.
 */
function vouches({ roster }: Charter, head: Head, charter: Charter): boolean {
  const unsigned = new Set(roster.map(({ keys }) => keys.bls));
  const others = signingSeats(head)
    .flatMap((seat) => charter.roster[seat]?.keys ?? [])
    .filter(({ bls }) => !unsigned.delete(bls));
  return (
    roster.length - unsigned.size > Math.floor((roster.length - 1) / 3) &&
    others.every(({ bls, possession }) => verifyPossession(bls, possession))
  );
}

export class Verifier {
  /** By epoch, the roots that a remembered verdict fixes. */
  private readonly roots = new Map<number, Hex>();
  private readonly follower: Follower;
  private readonly origin: Header;
  private readonly ownMemory = volatileMemory();

  constructor(
    readonly genesis: Genesis,
    private readonly site: Site,
    private readonly memory: Memory,
  ) {
    this.follower = new Follower(genesis, site);
    this.origin = origin(genesis);
  }

  /**
   * Returns the server's newest verdict once it is checked and remembered. It refuses one below the highest epoch that
   * the memory holds. With `after`, a live server waits up to 25 s for a verdict after that epoch.
   */
  async latest(after?: number): Promise<Certified> {
    const offered = decodeHead(await this.site.latest(after));
    const known = await this.recall(offered.header);
    // The remembered certificate stands in for the offered one, which may list signers falsely.
    const isKnown = known?.header.root === offered.header.root;
    if (!isKnown) await this.accept(known?.header ?? this.origin, offered);
    const verdict = await this.certified(isKnown ? known : offered);
    await this.recall(offered.header); // another call may have gone further while this one waited
    return verdict;
  }

  /**
   * Returns the server's newest bulletin, once it is checked against the latest verdict's roster and remembered. It
   * refuses one that is older than the memory's. The caller must check `isStale`.
   */
  async bulletin(latest: Verdict): Promise<Bulletin> {
    const { bulletin, charter, digest, aggregate } = decodeBulletin(await this.site.bulletin(), this.genesis.id);
    check(
      charter === charterOf(bulletin, latest.header),
      "the bulletin's roster is not the one that the verdict names",
    );
    await this.follower.checkQuorum(digest, aggregate, charter);
    const serial = serialOf(bulletin);
    const newest = await (this.memory.raiseBulletin?.(serial) ?? this.ownMemory.raiseBulletin?.(serial));
    check(newest === serial, "the server offers an older bulletin than one that was already verified");
    return bulletin;
  }

  /** Returns the remembered head, if it is of this mesh. It refuses an offer that the memory rules out. */
  private async recall({ epoch, root }: Header): Promise<Head | undefined> {
    const known = await this.remembered();
    if (!known) return undefined;
    const kept = known.header;
    const isOurs = kept.mesh === this.genesis.id;
    check(
      epoch >= kept.epoch,
      `the server offers epoch ${epoch}, older than epoch ${kept.epoch}, which was already verified`,
    );
    check(
      epoch > kept.epoch || (isOurs && kept.root === root),
      `the server offers a different verdict for epoch ${epoch} than the one already verified`,
    );
    return isOurs ? known : undefined;
  }

  /**
   * Returns the remembered head, and refuses to go on if it is of a mesh that may have begun later than this one. The
   * old auditors can go on signing, so epochs cannot tell. No charter is older than its mesh, and that date can.
   */
  private async remembered(): Promise<Head | undefined> {
    const kept = await this.memory.load();
    if (!kept) return undefined;
    const known = decodeHead(kept.head);
    const { mesh, terms } = known.header;
    check(
      mesh === this.genesis.id || terms.charterSince <= this.genesis.schedule.firstEpoch,
      "a later mesh was already verified, under another genesis; if it is unrelated, use another memory",
    );
    return known;
  }

  private async accept(trusted: Header, head: Head): Promise<void> {
    await this.follower.follow(trusted, head);
    await this.remembered();
    await this.memory.raise({ epoch: head.header.epoch, head: head.encoded.slice() });
  }

  /** Returns the verdict of any epoch, followed from the newest known before it. `latest` never returns an older one afterwards. */
  async at(epoch: number): Promise<Certified> {
    const head = decodeHead(await this.site.head(epoch));
    check(head.header.epoch === epoch, `the server offers another epoch as epoch ${epoch}`);
    const kept = (await this.remembered())?.header;
    const known = kept?.mesh === this.genesis.id ? kept : this.origin;
    check(
      epoch > known.epoch || epoch < known.terms.charterSince || head.header.terms.charter === known.terms.charter,
      `the server's epoch ${epoch} is signed by auditors that had been replaced by then`,
    );
    await this.accept(epoch > known.epoch ? known : this.origin, head);
    if (epoch <= known.epoch) await this.tie(head, known);
    return this.certified(head);
  }

  /**
   * Refuses a certified head that a later one rules out. Retired auditors can still sign from the genesis on, so unless
   * the later roster vouches for it, it must be on the chain of roots that ends in one for which that roster does.
   */
  private async tie(head: Head, known: Header): Promise<void> {
    const { epoch, root } = head.header;
    const roster = await this.follower.charter(known.terms.charter);
    const isVouched = async (h: Head) => vouches(roster, h, await this.follower.charter(h.header.terms.charter));
    if (epoch < known.epoch && (await isVouched(head))) return;
    const headOf = async (at: number) => {
      const found = await this.site.head(at).then(decodeHead, () => undefined);
      return found?.header.epoch === at ? found : undefined;
    };
    // Going back a charter at a time shortens the chain.
    while (known.epoch > epoch + 1 && !this.roots.has(epoch)) {
      const at = Math.min(Math.max(known.terms.charterSince, epoch + 1), known.epoch - 1);
      const handover = known.terms.charterSince - 1; // its head is kept for good
      const earlier = (await headOf(at)) ?? (epoch < handover && handover < at ? await headOf(handover) : undefined);
      if (!earlier || !(await isVouched(earlier))) break;
      await this.follower.follow(this.origin, earlier);
      known = earlier.header;
    }
    this.roots.set(known.epoch, known.root).set(known.epoch - 1, known.prev);
    let expired: Map<Hex, Header> | undefined;
    for (let at = known.epoch - 1; !this.roots.has(epoch); at--) {
      if (this.roots.has(at - 1)) continue;
      const header =
        expired?.get(this.roots.get(at) ?? "") ??
        (await this.site.head(at).then(
          (head) => decodeHead(head).header,
          async (missing: unknown) => {
            if (isMissing(missing)) expired ??= decodeExpired(await this.site.expired());
            const found = expired?.get(this.roots.get(at) ?? "");
            if (!found) throw missing;
            return found;
          },
        ));
      check(header.root === this.roots.get(at), notBuiltOn(at));
      this.roots.set(at - 1, header.prev);
    }
    check(root === this.roots.get(epoch), notBuiltOn(epoch));
  }

  /**
   * Returns up to `count` verdicts before one, newest first. Each is tied to the next by its root, so no signature is
   * checked. The list ends early where the server's history does.
   */
  async before({ header }: Verdict, count: number): Promise<Verdict[]> {
    const epochs = Array.from(
      { length: Math.min(count, header.epoch - this.genesis.schedule.firstEpoch) },
      (_, i) => header.epoch - 1 - i,
    );
    const verdicts = [];
    for (const fetched of await Promise.allSettled(epochs.map((epoch) => this.site.head(epoch)))) {
      if (fetched.status === "rejected") {
        if (isMissing(fetched.reason)) break;
        throw fetched.reason;
      }
      const earlier = decodeHead(fetched.value).header;
      check(earlier.root === header.prev, notBuiltOn(header.epoch - 1));
      verdicts.push(await this.open((header = earlier)));
    }
    return verdicts;
  }

  private async certified(head: Head): Promise<Certified> {
    return Object.assign(await this.open(head.header), { signers: signingSeats(head) });
  }

  private async open(header: Header): Promise<Verdict> {
    return new Verdict(header, await this.follower.charter(header.terms.charter), this.genesis.schedule, this.site);
  }
}
