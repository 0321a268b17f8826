# A replaced phrase revoked today's keys at auditors with empty folders

**Found** by an independent test of the core, by a model. Whoever had an old phrase kept sending revocations. Each auditor that started with an empty folder took them, and kept them. After two of four, no change was adopted again.

**Cause.** A revocation was checked once, against the newest root that the auditor knew, which was the genesis's. A list with one bad entry was refused whole.

**Fix.** A revocation counts only while its signer is the root of the adopted or the newest charter, and never for a root. The valid entries of a list are stored. Since a new root ends a revocation, `keys new-phrase` refuses while auditors show one of a key that is still listed.

Waiting until the auditor is up to date would not do: one with an empty folder cannot know when that is.

**Cost.** An auditor's status lists its revocations. Those that have ended stay in its file.

**Tests.** `TestARevocationEndsWithItsRoot` and `TestNoNewPhraseEndsAnUnfinishedRevocation`.
