# The test of a panic in auditing failed at random

**Found by** the project's tests, once a new default had changed their seeds.

**Cause.** After a panic, auditing numbered its rounds of pings from 1 again, on connections that remembered the old ones. The test's peers took the last old round, which looked late, for the new one of that number.
That voided some reads four slots later. By reading, real peers only miss one ping for it.

**Fix.** The rounds go on counting.

**Test.** `TestAuditingBeginsAgainAfterAPanic` now checks that. It failed 3 runs of 10 before, and none of 40 after.
