// Follows one mesh through one server, and never goes back.

import { check, isMissing } from "./errors.js";
import { Follower } from "./follow.js";
import type { Genesis } from "./genesis.js";
import { decodeHead, type Head, type Header, origin, signingSeats } from "./head.js";
import type { Memory } from "./memory.js";
import type { Site } from "./site.js";
import { Verdict } from "./verdict.js";

/** A verdict whose own certificate was checked. `signers` are seats. */
export type Certified = Verdict & { signers: number[] };

export class Verifier {
  private readonly follower: Follower;
  private readonly origin: Header;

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
    return this.certified(head);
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
      check(
        earlier.root === header.prev,
        `the server's epoch ${header.epoch - 1} is not the one that epoch ${header.epoch} builds on`,
      );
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
