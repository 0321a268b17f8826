# A granted request vanished, and the daemon never asked again

**Found** by an independent test of daemons, by a model. A revocation set aside the service's changes. A newcomer that was told "Joined" was never listed, and a leaver never left.
After an undo, a provider that had run `join --key` was back at its old address and payee. And a folder from a backup repeated an old payee after any undo, which replaced the newer one.

**Cause.** Nothing compared a grant with a verdict. After an undo the daemon repeated all recent requests but the join, and dated them anew, so the guard for backups did not apply.

**Fix.** For 14 days the daemon repeats each granted request that is later than the last one in a verdict's catalog. It also notes which key answered, and after an undo repeats only what the stolen keys granted. A repeat keeps its date.

**Cost.** One proof for each verdict in those 14 days. If the archive grants a later request before a verdict has shown the loss, the numbers hide it. The daemon then [asks the chain](../../decisions/lost-grants.md).

**Test.** `TestAGrantThatAVerdictLacksIsRepeated`, `TestOnlyWhatAStolenKeyGrantedIsRepeatedAfterAnUndoAndOnlyOnce` and `TestARepeatFromABackupGivesWayToALaterRequest`. The second replaces a test which asserted that a join is never repeated.
