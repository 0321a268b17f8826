# The TypeScript verifier took geneses that Go refuses

**Found** by an independent test of the known issues, by a model. It took a roster of one auditor, or one key in all four seats.

**Cause.** `parseGenesis` checked the format, and hardly any of the limits of `Genesis.Check`.

**Fix.** `limits.ts` has them. Both languages run the edits in `testdata/geneses.json`, which try each range at both ends.
Odd spellings of a URL's host are matched by a pattern, and the two may still differ on those.

**Tests.** `limits.test.ts`, `TestTheLimitsOfAGenesisAreTheSharedOnes`.
