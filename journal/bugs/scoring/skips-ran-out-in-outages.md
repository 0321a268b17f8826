# A skip ran out while the auditors had an outage

**Found** by an independent test of the core, by a model. While verdicts were late, a daemon was failed for the copies that it had named. The verdicts of an outage listed those copies as passing, so a daemon with a tenth of a store got a third of a full store's pay.

**Cause.** A statement lasted for two epochs, and a new one counted at an auditor only with a quorum and a receipt. In an outage there are neither.

**Fix.** Under [rules 8](../../decisions/rules-8.md) a skip begins anew in an epoch that is mostly unseen, or in which more than `f` auditors say that they went by a late verdict.

**Cost.** A statement lasts for three epochs, so a copy that is back is paid for one epoch later. One that comes back during an outage stays unpaid until three epochs after it. Meshes on rules 7 keep the bug until `archive upgrade`.

**Tests.** `TestWhileVerdictsAreLateADaemonIsJudgedOnTheRestAndPaidForNoMore`, `TestAnOutageOfTheAuditorsEndsNoSkip` and `TestAVerdictKeepsTheSkipsThatMoreThanFLateAuditorsWentBy`.

**Two other forms,** found by an independent test of the fix, by a model.

- A statement that was carried just before the outage was in no verdict yet, and ran out. A restart also forgot its receipt. Those of the two epochs after the latest verdict now last while verdicts are late, and an auditor reads their receipts when it starts.
  `TestAStatementThatNoVerdictHasCountedLastsWhileVerdictsAreLate` shows that. Reading the receipts from disk was tested only on real processes.
- **Open:** a statement that is first made during the outage gets no receipt, so nobody may rely on it. `TestKnownBugCopiesThatAreFirstNamedInAnOutageAreStillAskedFor` shows it.
  Skipping without a receipt would pay for copies that nobody asked for, if the verdict then lacks the statement. A verdict could leave out the failures at copies that the one before it skips, but scoring sees only counts for each run.
