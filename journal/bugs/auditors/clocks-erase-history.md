# Clocks that all jumped ahead erased the kept verdicts, and then no verdict was due

The probation for jumps is superseded by [restored auditors sign final epochs again](../auditing/silence-taken-for-proof.md). The reckoning stays.

**Found by** an independent test of agreement and recovery, by a model.

**How it showed.** With every clock a day ahead for some seconds, the mesh finalized empty epochs as fast as it could. Each auditor deleted verdicts
that were 30 s old. With the clocks put right, the next verdict was not due until real time had caught up.

**Cause.** Age was counted from the latest verdict, and sealing believed a jump at once.

**Fix.** Verdicts age by a stored reckoning, which follows the wall clock but gains at most an eighth on the monotonic one. A restart under the wrong clock thus erases nothing either.
A jump of over 15 minutes, or an epoch if that is longer, must last that long before it ends an epoch. The seals of more than `f` others overrule this,
so one clock that is put right delays nobody. A seal is safe at any time, so only its timing has changed.

**Two regressions,** found by an independent test of the fix, by a model. After downtime the reckoning lagged, so an auditor kept and fetched far more than `--keep`, and filled its disk.
Now it fetches only what is promised, and verdicts that are not thin age those before them, since each took a whole epoch. And auditors that booted with clocks an hour behind
held their correction on probation, which stopped verdicts for 15 minutes. A clock that is before the end of a final epoch is now known to be wrong, so its jump is believed.

**Cost.** If most clocks are put right together from a time after the last verdict, or the machines are suspended together, verdicts are late by up to the probation.
Under rules 1 and 2, which mark no verdict thin, an auditor keeps verdicts longer by its downtime.

**What remains.** A jump that outlasts the probation, or that more than `f` auditors restart under, is believed: nothing tells it from a correction.
The epochs that it finalizes cannot be reopened. While it lasts, verdicts age an eighth too fast. A mirror still counts age from its latest verdict.

Limiting deletions to one an epoch would not do: a young mesh would lose its first verdicts, and a lower `--keep` could not free a full disk.

**Tests.** `TestClocksThatAllJumpAheadEraseNoVerdict` and `TestDowntimeAgesVerdictsThoughAJumpOfTheClocksDoesNot` in `internal/auditor`; `TestVerdictsAheadOfThePresentMakeNoOtherOld` in `internal/publish`;
`TestClocksThatAllJumpAheadForAWhileEndNoEpochEarly`, `TestClocksThatAreAllPutRightAreBelievedInTheEnd` and the others in `jump_test.go` in `internal/agree/replica`.

**A remainder,** found by an independent test of the fix, by a model. After all clocks had stepped back a minute, a jump of a day passed for a correction, and was believed at once.
The settled clock now goes back to its highest reading instead, if that fits the last verdict: `TestASmallStepBackDoesNotMakeAJumpAheadBelievable`.
