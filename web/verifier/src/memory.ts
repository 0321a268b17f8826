// Where a verifier keeps the highest epoch that it has accepted.

/** The newest accepted head. It is trusted when read back, so only its owner may be able to write it. */
export interface Remembered {
  epoch: number;
  head: Uint8Array;
}

export interface Memory {
  load(): Promise<Remembered | undefined>;
  /** Stores an entry durably, unless one with that epoch or a higher one is there. */
  raise(entry: Remembered): Promise<void>;
  /**
   * Stores a bulletin's serial unless one that sorts after it is there, and returns the greater. Without this method,
   * only the verifier itself remembers.
   */
  raiseBulletin?(serial: string): Promise<string>;
}

/** Remembers until the program ends. */
export function volatileMemory(): Memory {
  let bulletin = "";
  let kept: Remembered | undefined;
  return {
    load: () => Promise.resolve(kept),
    raiseBulletin: (serial) => Promise.resolve((bulletin = serial > bulletin ? serial : bulletin)),
    raise(entry) {
      if (!kept || entry.epoch > kept.epoch) kept = entry;
      return Promise.resolve();
    },
  };
}
