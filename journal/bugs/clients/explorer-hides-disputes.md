# The explorer's list showed a disputed provider as plainly failed

**Found by** an independent test of the clients, by a model.

**How it showed.** The list had "failed: rate" in red and "passing" in green, where `show providers` added "disputed" and "unverified". The provider's page said "failed for 0 epochs".

**Cause.** The list's columns left out both flags, and the page counted epochs that a dispute does not count.

**Fix.** The list's badge names the doubt, in the colour of a warning. The page gives a count only if there is one. The list has one more column to pass from the worker.

**Test.** `web/explorer/test/columns.test.ts`.
