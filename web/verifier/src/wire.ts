// The encoding that every format uses (protocol.md, "Encoding").

import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { at, check, Refused } from "./errors.js";

/** Bytes in lower-case hex. Hashes and keys take this form, so that `===` compares them. */
export type Hex = string;

export const VERSION = 1;
export const toHex: (bytes: Uint8Array) => Hex = bytesToHex;

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Decodes exactly `size` bytes of lower-case hex. */
export function fromHex(hex: Hex, size = 32): Uint8Array {
  check(hex.length === 2 * size && /^[0-9a-f]*$/.test(hex), `expected ${2 * size} lower-case hex digits`);
  return hexToBytes(hex);
}

export const utf8 = (text: string): Uint8Array => encoder.encode(text);

/** Orders byte strings by their first difference, a prefix first. */
export function compare(a: Uint8Array, b: Uint8Array): number {
  for (let i = 0; i < a.length && i < b.length; i++) {
    if (a[i] !== b[i]) return (a[i] ?? 0) - (b[i] ?? 0);
  }
  return a.length - b.length;
}

export const equal = (a: Uint8Array, b: Uint8Array): boolean => compare(a, b) === 0;

export function concat(parts: readonly Uint8Array[]): Uint8Array {
  const whole = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    whole.set(part, offset);
    offset += part.length;
  }
  return whole;
}

/** Encoders for the few things that a verifier must write in order to hash them. */
export const encode = {
  uint(value: number): Uint8Array {
    check(Number.isSafeInteger(value) && value >= 0, `${value} is not a whole number below 2^53`);
    const bytes = [];
    for (; value >= 0x80; value = Math.floor(value / 0x80)) bytes.push(0x80 + (value % 0x80));
    return Uint8Array.from([...bytes, value]);
  },
  be32(value: number): Uint8Array {
    check(value === value >>> 0, `${value} is not a whole number below 2^32`);
    return Uint8Array.of(value >>> 24, value >>> 16, value >>> 8, value);
  },
  bytes: (bytes: Uint8Array): Uint8Array => concat([encode.uint(bytes.length), bytes]),
  text: (text: string): Uint8Array => encode.bytes(utf8(text)),
  list: <T>(list: readonly T[], each: (element: T) => Uint8Array): Uint8Array =>
    concat([encode.uint(list.length), ...list.map(each)]),
};

/** Reads fields in order. Each method throws Refused on bad input, and none copies. */
export class Reader {
  offset = 0;

  constructor(private readonly data: Uint8Array) {}

  get left(): number {
    return this.data.length - this.offset;
  }

  /** The bytes read since an earlier offset. Hashes are taken over these, never over a re-encoding. */
  since(start: number): Uint8Array {
    return this.data.subarray(start, this.offset);
  }

  byte(): number {
    const byte = this.data[this.offset++];
    check(byte !== undefined, "the data ends early");
    return byte;
  }

  fixed(size: number): Uint8Array {
    check(size <= this.left, "the data ends early");
    return this.data.subarray(this.offset, (this.offset += size));
  }

  rest(): Uint8Array {
    return this.fixed(this.left);
  }

  hex(size = 32): Hex {
    return toHex(this.fixed(size));
  }

  bigEndian(size: number): number {
    return this.fixed(size).reduce((value, byte) => value * 256 + byte, 0);
  }

  /** A value above 2^53 is rounded rather than refused, so that an auditor cannot make a valid batch unreadable. */
  uint(max = Infinity): number {
    let value = 0;
    for (let i = 0, scale = 1; ; i++, scale *= 0x80) {
      const byte = this.byte();
      check(i < 9 || byte <= 1, "a number has more than 64 bits");
      check(i === 0 || byte !== 0, "a number is not in its shortest form");
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) break;
    }
    if (value > max) throw new Refused(`${value} is over the limit of ${max}`);
    return value;
  }

  /** An exact `uint`, for counts of bytes, which may really pass 2^53. */
  bigint(): bigint {
    const start = this.offset;
    this.uint();
    return this.since(start).reduceRight((value, byte) => (value << 7n) | BigInt(byte & 0x7f), 0n);
  }

  uint32(): number {
    return this.uint(2 ** 32 - 1);
  }

  bool(): boolean {
    return this.uint(1) === 1;
  }

  oneOf<T>(values: readonly T[], what: string): T {
    return at(values, this.uint(), what);
  }

  /** Versions count from 1. */
  version(newest = VERSION): number {
    const version = this.uint();
    if (version < 1 || version > newest) throw new Refused(`format version ${version} is unknown to this verifier`);
    return version;
  }

  bytes(max = Infinity): Uint8Array {
    return this.fixed(this.uint(max));
  }

  text(max: number): string {
    const bytes = this.bytes(max);
    try {
      return decoder.decode(bytes);
    } catch {
      throw new Refused("a text is not UTF-8");
    }
  }

  list<T>(max: number, each: (r: Reader) => T): T[] {
    return Array.from({ length: this.uint(Math.min(max, this.left)) }, () => each(this));
  }
}

/** Decodes a value that must fill `data` exactly. */
export function decode<T>(data: Uint8Array, read: (r: Reader) => T): T {
  const r = new Reader(data);
  const value = read(r);
  check(r.left === 0, "there are bytes after the end");
  return value;
}

/** Refuses a list unless each element is above the one before. */
export function checkRising<T>(list: readonly T[], order: (a: T, b: T) => number, what: string): void {
  check(
    list.every((element, i) => i === 0 || order(list[i - 1] as T, element) < 0),
    `${what} are not in rising order`,
  );
}
