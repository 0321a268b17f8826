import type { Finding } from "../../verifier/src/index.js";

export type FindingState = "lost" | "unavailable" | "suspect";

export const stateOf = ({ lost, unavailable }: Finding): FindingState =>
  lost ? "lost" : unavailable ? "unavailable" : "suspect";
