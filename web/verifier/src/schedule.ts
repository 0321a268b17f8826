// When epochs end, as the genesis fixes it (protocol.md, "Genesis").

export interface Schedule {
  firstEpoch: number;
  startUnixMs: number;
  epochMs: number;
  slots: number;
  graceMs: number;
}

/** When an epoch stops taking reports, in Unix milliseconds. A verdict's age counts from here. */
export function cutoff(s: Schedule, epoch: number): number {
  return s.startUnixMs + (epoch + 1 - s.firstEpoch) * s.epochMs + s.graceMs;
}

/** Whether the verdict after `epoch` is overdue at a time in Unix milliseconds. */
export function isLate(s: Schedule, epoch: number, now: number): boolean {
  return now - cutoff(s, epoch) > s.epochMs + Math.max(s.epochMs / s.slots, 10_000);
}
