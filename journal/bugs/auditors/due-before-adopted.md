# Assigned copies were marked lost at once when their change took force late

**Found by** an independent test of the journal's admissions, by a model. The fast clock was a suspicion from a review, by a model.

**How it showed.** A provider was given six epochs to make ten copies, and a split held back the adopting verdict for eight. All ten were marked lost as soon as it could know of them.

**Cause.** The archive writes a due epoch as it signs, and the catalog never lets one rise.

**Fix.** Under rules 4 a verdict has the section `postponed`, which maps a listed due epoch to a later one. The adopting verdict's own epoch is no guide: after a split it is
an early one that was only published late. What shows the delay is that most auditors' batches name an older version, so the time counts from when they stop doing so.

Counting from adoption in the plan itself was rejected. A batch would have had to name the verdicts that its author knew, or nobody could tell its runs. So the plan stays, and
auditors pass over postponed copies as they do over lost ones. The verdict drops findings about them, and does not pay for them. Proofs, the daemon, `prune`, `release` and `repair` all take the later epoch,
or a copy that nobody has made could have passed for the one that replaces the last real one.

A daemon also took a copy for due by its own clock. It now goes by its latest verdict.

**Cost.** One section, which is mostly empty. A provider most of whose copies are postponed gets fewer challenges, so its pay may be held until they are due. Copies that fall due
while verdicts are late are paid, and not drawn until the verdicts catch up.

**Tests.** `TestPromise6TheTimeForCopyingCountsFromWhenAChangeTakesForce`, `TestALateChangePostponesOnlyWhatItAssigns`, `TestACopyIsNotDrawnWhileItIsOrMayBePostponed`,
`TestAPostponedCopyIsStillBeingCopiedAndReplacesNone`, `TestAPostponedCopyIsNotYetGood`, `TestOnlyAVerdictMakesAnAssignedCopyDue`, and `postponed.test.ts`.

**Left over,** and found by an independent test of the fix, by a model. If all auditors went down before the adopting verdict was published, the empty epochs counted as time for copying, and a good provider failed on its return.
An epoch with `f` reporters or fewer now moves every postponement on: `TestAnOutageOfTheAuditorsTakesNoTimeFromCopying`.
