# An auditor with an empty folder followed retired auditors

**Found by** an independent test of the fix for [retired keys](retired-keys.md), by a model.

**How it showed.** The roster had been replaced, and its retired quorum ran again from backups. New and wiped auditors, whose `--bootstrap` named true ones, stored the false verdicts and stayed there.

**Cause.** Catching up stopped at the first server that had the verdict that was due. Clients had been taught to hear all servers when their record is too old to rule out a handover, and auditors had not.
Reading the code showed a second place: below a gap in its history, an auditor took any verdict that led from the genesis. The mirror had been mended for that, with code of its own.

**Fix.** An auditor that is over two epochs behind searches as a client does. Mirrors and auditors share one rule for verdicts below a gap.
A missing handover cannot be tied that way once the verdicts after it have expired, so it must at least announce the charter that followed.

The first fix searched that way every time. Beside a hung server that takes 2 s, so with epochs of a second an auditor was over two behind again after each search. It now does not repeat the search for what that gave within the last 10 s.

**Cost.** Such an auditor asks every server, and waits up to 2 s for silent ones. It leaves out verdicts of a replaced roster below a gap that no server fills, which readers refuse too.

**Tests.** `TestAnEmptyAuditorFollowsTheHandoverThoughRetiredOnesAnswerFirst`, `TestAHungServerDelaysCatchingUpOnce` and `TestAnAuditorFillsNoGapWithVerdictsOfRetiredOnes`.
