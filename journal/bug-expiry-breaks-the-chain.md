# Expiry cut the chain that proves the founders' verdicts

**Found by** an independent test of the clients, by a model. A [check of the limit](checks-of-the-limits.md) proposed the fix.

**How it showed.** A roster had grown from 4 to 13. A copy of a verdict from before was refused, once a verdict in between had expired everywhere.

**Cause.** [Only the chain of roots](limit-retired-keys.md) can prove such a verdict, and servers deleted every head but the handovers. Those alone tie nothing before them.

**Fix.** Dropping a verdict moves its head to `v1/expired/`. The Go client looks there when it follows the chain.

**Tried.** Leaving each head in its epoch's folder needs no new path. It failed two tests of retention, and each start and scrub would read all heads.

**Cost.** One disk block an epoch: by calculation, 36 MB a year with hourly epochs. A client makes two requests for each expired epoch on the way.

**What remains.** A newcomer fetches no expired heads, none is checked or mended, and earlier releases deleted theirs. So a head is lost with the last server that had it. The TypeScript verifier reads one server, and does not look there.

**Tests.** `TestAFoundersVerdictIsTiedThroughVerdictsThatHaveExpired`, and for the rest `TestKnownBugARosterThatHasGrownDoesNotVouchForItsFounders`.
