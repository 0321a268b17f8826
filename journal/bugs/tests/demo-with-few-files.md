# The demo waited for the suspension of a provider that held nothing

**Found by** an independent test, by a model. `demo --from` failed 2 runs of 17 with four files, and 3 of 8 with one.

**Cause.** It always switched off the first provider. With few files that one may hold nothing, so nobody challenges it, and no bulletin suspends it.

**Fix.** It switches off a holder of the file that it damages later.

**Test.** `TestTheDemoWorksOnOneFile`.
