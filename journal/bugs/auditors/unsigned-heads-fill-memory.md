# Unsigned heads grew a starting auditor by about 40 MB for each liar

**Found by** an independent test with lying auditors, by a model. An auditor of 101 passed 1.5 GB.

**Cause.** A walk back through the handovers can verify none until it has the oldest, and it held them all: over 10,000 from each server.

**Fix.** It holds the oldest 64, and only the epochs of the others, 16 bytes each. Those are fetched again on the way forward, which stops at the first false one.
One budget for all walks was not built, since liars could spend it and end an honest walk.

**Cost.** Handovers beyond 64 are fetched twice.

**Tests.** `TestALongUnsignedWalkTakesLittleMemory`, `TestAWalkOfMoreHandoversThanAreHeldAtOnceEndsAtTheNewest`.
