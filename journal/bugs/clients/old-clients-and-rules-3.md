# Clients of the first release cannot read tables of rules 3

**Found by** an independent test of the operator's procedures, by a model.

**How it showed.** After a mesh adopted rules 3, the first release's `show providers` and `export` failed with "malformed docket row".

**Cause.** Rules 3 put the lists of paid jobs in the section `cases`, where that release refuses keys that it does not know.

**Fix.** Rules 4 give the lists a section of their own, which it passes over. It costs nothing.

**What remains.** Both that program and rules 3 are released, and the tables of rules 3 must keep their roots, so neither can change.

**Tests.** `TestAJobIsPaidOnceHoweverOftenItIsCountersigned` checks the section. `TestKnownBugClientsOfTheFirstReleaseCannotReadTablesOfRules3` shows what is left.
