// The tagged fields by which formats grow (protocol.md, "Tagged fields").

import { check } from "./errors.js";
import { checkRising, concat, decode, encode, type Reader } from "./wire.js";

export interface Field {
  number: number;
  required: boolean;
  value: Uint8Array;
}

/** Refuses a required field whose number is not among the known ones. */
export function readFields(r: Reader, container: string, known: readonly number[]): Field[] {
  const fields = r.list(256, () => {
    const tag = r.uint32();
    return { number: Math.floor(tag / 2), required: tag % 2 === 1, value: r.bytes() };
  });
  checkRising(fields, (a, b) => a.number - b.number, "fields");
  for (const { number, required } of fields)
    check(!required || known.includes(number), `the ${container} has required field ${number}; upgrade this verifier`);
  return fields;
}

export function encodeFields(fields: readonly Field[]): Uint8Array {
  return encode.list(
    [...fields].sort((a, b) => a.number - b.number),
    ({ number, required, value }) => concat([encode.uint(2 * number + Number(required)), encode.bytes(value)]),
  );
}

/** The value of a required field, or undefined if it is left out. */
export const requiredField = (fields: readonly Field[], number: number): Uint8Array | undefined =>
  fields.find((field) => field.number === number && field.required)?.value;

/** The value of a required field that is one number. It is left out when that is 0. */
export function numberField(fields: readonly Field[], number: number): number {
  const value = requiredField(fields, number);
  const n = value ? decode(value, (r) => r.uint()) : 0;
  check(!value || n > 0, "a field whose value is 0 must be left out");
  return n;
}
