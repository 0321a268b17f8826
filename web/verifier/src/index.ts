export type { Batch, SignedHeader } from "./batch.js";
export { type Bulletin, isStale, type Reason } from "./bulletin.js";
export { type Auditor, type Charter, quorum } from "./charter.js";
export { isMissing, Refused, Unavailable } from "./errors.js";
export { type Genesis, parseGenesis } from "./genesis.js";
export { cutoff, isLate, type Schedule } from "./schedule.js";
export type { Cell, Tally } from "./grid.js";
export type { Header, Terms } from "./head.js";
export type { Fork, Scope } from "./inputs.js";
export { type Memory, type Remembered, volatileMemory } from "./memory.js";
export { verifyEvidence, verifyInputs, verifyProof, verifyTable } from "./proof.js";
export {
  type Answer,
  type CopyStatus,
  type Item,
  marginOf,
  parseQuestion,
  passingShards,
  type Question,
  type Report,
  type Stripe,
} from "./question.js";
export type { RunResult } from "./results.js";
export {
  type AuditorRow,
  type Coverage,
  type Finding,
  hasFailed,
  type ProviderRow,
  type Standing,
  STANDINGS,
  type Totals,
  UNIT,
  WHOLE,
  type WrongJob,
} from "./rows.js";
export { Site, type SiteOptions } from "./site.js";
export type { PayEntry } from "./statement.js";
export type { Extent } from "./stripes.js";
export type { Verdict } from "./verdict.js";
export { type Certified, Verifier } from "./verifier.js";
export type { Hex } from "./wire.js";
