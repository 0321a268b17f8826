// An auditor's HTTP server or a static mirror (protocol.md, "HTTP"). It only fetches: nothing here is trusted.

import { MAX_BULLETIN } from "./bulletin.js";
import { check, Refused, Unavailable } from "./errors.js";
import type { PathSource } from "./follow.js";
import { decodeHead, MAX_HEAD } from "./head.js";
import { MAX_READ, type ReadAt } from "./pack.js";
import { MAX_STATEMENT_BYTES } from "./statement.js";
import { concat, type Hex } from "./wire.js";

const MAX_SMALL_FILE = 32 << 20;
/** The expired headers of over twenty years of hourly verdicts. */
const MAX_EXPIRED = 256 << 20;
/** Short reads are rounded out to blocks, since neighbours tend to be wanted next. */
const BLOCK = 8192;
const MAX_BLOCKS = 1024;
/** Longer than a server holds a request for the next verdict. */
const STALL_MS = 35_000;
/** A server that has begun its answer must send this much in each STALL_MS, so that a drip cannot hold a call. */
const MIN_BYTES = 64 << 10;

const LATEST = "v1/latest";
const proofPath = (epoch: number, question: string) => `v1/epochs/${epoch}/proof?${question}`;

/** A portal or a proxy may answer with a page of its own. Some servers give that type to any file, so both must agree. */
const isWebPage = ({ headers }: Response, start: Uint8Array) =>
  /^text\/html/i.test(headers.get("Content-Type") ?? "") &&
  /^\s*</.test(new TextDecoder().decode(start.subarray(0, 1024)));

const sentPage = (error: unknown) => error instanceof Unavailable && error.status === 200;

interface ByteRange {
  offset: number;
  length: number;
}

export interface SiteOptions {
  fetch?: typeof fetch;
  /** Told of each piece of a response as it arrives. */
  onBytes?: (count: number) => void;
}

export class Site implements PathSource {
  private readonly base: URL;
  private readonly early = new Map<string, Promise<Uint8Array>>();

  constructor(
    base: string | URL,
    private readonly options: SiteOptions = {},
  ) {
    this.base = new URL(base);
    this.base.pathname = this.base.pathname.replace(/\/?$/, "/");
  }

  async genesis(): Promise<string> {
    return new TextDecoder().decode(await this.get("v1/genesis.json"));
  }

  /** With `after`, a live server waits a while for a newer head. */
  latest(after?: number): Promise<Uint8Array> {
    return this.get(after === undefined ? LATEST : `${LATEST}?after=${after}`, MAX_HEAD);
  }

  bulletin(): Promise<Uint8Array> {
    return this.get("v1/bulletin", MAX_BULLETIN);
  }

  head(epoch: number): Promise<Uint8Array> {
    return this.get(`v1/epochs/${epoch}/head`, MAX_HEAD);
  }

  expired(): Promise<Uint8Array> {
    return this.get("v1/expired", MAX_EXPIRED);
  }

  charter(hash: Hex): Promise<Uint8Array> {
    return this.get(`v1/charters/${hash}`);
  }

  statement(provider: number, from: number, to: number): Promise<Uint8Array> {
    return this.get(`v1/statements/${provider}?from=${from}&to=${to}`, MAX_STATEMENT_BYTES);
  }

  /** `question` is as `formatQuestion` writes it. */
  proof(epoch: number, question: string): Promise<Uint8Array> {
    return this.get(proofPath(epoch, question));
  }

  /**
   * Starts to fetch the newest head and a proof under it, for the next calls that ask for them. They then travel while
   * the genesis is read and the certificate checked. Any failure is left for those calls to report.
   */
  prefetch(question: string): void {
    const start = (path: string, limit?: number) => {
      const pending = this.get(path, limit);
      this.early.set(path, pending);
      return pending;
    };
    start(LATEST, MAX_HEAD)
      .then((head) => start(proofPath(decodeHead(head).header.epoch, question)))
      .catch(() => undefined);
  }

  private get(path: string, limit = MAX_SMALL_FILE): Promise<Uint8Array> {
    const started = this.early.get(path);
    this.early.delete(path);
    return started ?? this.request(path, limit).then(({ bytes }) => bytes);
  }

  /** Reads a file by ranges. If the server ignores ranges, its first answer is kept and serves every read. */
  file(path: string): ReadAt {
    const blocks = new Map<number, Promise<Uint8Array>>();
    let whole: Uint8Array | undefined;
    const range: ReadAt = async (offset, length) => {
      if (!whole) {
        const { bytes, partial } = await this.request(path, MAX_READ, { offset, length });
        if (partial) return bytes;
        whole = bytes;
      }
      return whole.subarray(offset, offset + length);
    };
    const block = (index: number) => {
      let pending = blocks.get(index);
      if (!pending) {
        if (blocks.size >= MAX_BLOCKS) blocks.clear();
        blocks.set(index, (pending = range(index * BLOCK, BLOCK)));
        pending.catch(() => blocks.delete(index));
      }
      return pending;
    };
    return async (offset, length) => {
      if (length > BLOCK) return range(offset, length);
      const [first, last] = [Math.floor(offset / BLOCK), Math.floor((offset + length - 1) / BLOCK)];
      const bytes = concat(await Promise.all(last > first ? [block(first), block(last)] : [block(first)]));
      return bytes.subarray(offset % BLOCK, (offset % BLOCK) + length);
    };
  }

  /** A site that serves its latest verdict, and a page in place of a file before and after, lacks the file. */
  private async request(path: string, limit: number, range?: ByteRange) {
    try {
      return await this.requestOnce(path, limit, range);
    } catch (error) {
      if (!sentPage(error) || path.startsWith(LATEST) || !(await this.servesLatest())) throw error;
    }
    return this.requestOnce(path, limit, range).catch((error: unknown) => {
      throw sentPage(error) ? new Unavailable(`the server has a web page in place of ${path}`, 404) : error;
    });
  }

  private async requestOnce(path: string, limit: number, range?: ByteRange) {
    const stalled = new AbortController();
    let timer: ReturnType<typeof setTimeout> | undefined;
    const progress = () => {
      clearTimeout(timer);
      timer = setTimeout(() => stalled.abort(), STALL_MS);
    };
    try {
      progress();
      // The browser's cache would keep a false answer for good, since these files are served as immutable.
      const response = await (this.options.fetch ?? fetch)(new URL(path, this.base), {
        cache: "no-store",
        signal: stalled.signal,
        headers: range ? { Range: `bytes=${range.offset}-${range.offset + range.length - 1}` } : {},
      });
      if (range && response.status === 416) return { bytes: new Uint8Array(), partial: true };
      if (!response.ok) throw new Unavailable(`the server answered ${response.status} for ${path}`, response.status);
      progress();
      const partial = response.status === 206;
      const part = partial && range ? range : { offset: 0, length: limit };
      return { bytes: await this.readBody(response, part.length, part.offset === 0, progress), partial };
    } catch (error) {
      if (error instanceof Refused || error instanceof Unavailable) throw error;
      throw new Unavailable(
        `the server did not deliver ${path}: ${stalled.signal.aborted ? "it stalled" : error instanceof Error ? error.message : String(error)}`,
      );
    } finally {
      clearTimeout(timer);
      stalled.abort(); // drops whatever is left unread
    }
  }

  private async servesLatest(): Promise<boolean> {
    try {
      decodeHead((await this.request(LATEST, MAX_HEAD)).bytes);
      return true;
    } catch {
      return false;
    }
  }

  private async readBody(
    response: Response,
    limit: number,
    isStart: boolean,
    progress: () => void,
  ): Promise<Uint8Array> {
    const pieces = [];
    const reader = response.body?.getReader();
    for (let size = 0, credit = 0, piece; (piece = (await reader?.read())?.value);) {
      if (isStart && size === 0 && isWebPage(response, piece))
        throw new Unavailable("the server sent a web page, and not a file", 200);
      if ((credit += piece.length) >= MIN_BYTES) {
        credit = 0;
        progress();
      }
      check((size += piece.length) <= limit, `the server sent more than ${limit} bytes`);
      pieces.push(piece);
      this.options.onBytes?.(piece.length);
    }
    return concat(pieces);
  }
}
