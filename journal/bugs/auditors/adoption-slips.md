# A change that arrived at cutoff kept the epoch's earlier ones from being adopted

**Found by** an independent check of recorded requests against the promises, by a model.

**How it showed.** With one of four auditors down, a change reached two of the others just before they sealed. The verdict adopted nothing, though all three had held earlier changes for seconds.

**Cause.** A seal names only its newest change. Seals that name N, N+1 and N+1 reach N by number, but only one vouches for N's hash, and it could be a liar's.

**Fix.** An auditor that sees this amends its seal: it signs the same listing again, with its own change N. No format or rule for a valid value changes, so it works under any rules and beside earlier releases, which do not amend.

**The first attempt was undone.** The same seals give two values, one with the amendments and one without. An independent test, by a model, used that and two restarts to stop agreement for good.
That was an [older fault](forgotten-common-value.md) in `agree`, since fixed. The simulation had missed it because it had only one change, so nobody ever amended.

**In the second,** the simulation has changes that race every cutoff, rival chains, and liars that name any of them. One seed in 20,000 found a fault: an amendment was judged late by its own time, and so was never made, though its seal was timely. It now goes by its seal.

**A lead** of an independent test of the fix, by a model, proved true: an auditor that restarted with a seal in its log signed the amendment before it had recovered. It now waits (`TestARestartedAuditorAmendsItsSealOnlyOnceItHasRecovered`).

**Cost.** When seals differ like this, offers wait [for more seals](slow-seal-freezes-adoption.md), and up to 0.6 s for amendments. An amendment is sent once, so one that is lost delays the change by a verdict.

**Tests.** `TestAVerdictAdoptsTheNewestChangeThatAQuorumReaches` and its neighbours in `internal/agree/replica`; the planted bug `seals-never-amended`.

**Other options.** Seals that list their ancestors need a new format, which old and new programs could not share. Adopting any ancestor of the named changes is unsafe: a seal passes over a roster that cannot work, if a later change undoes it.
Adopting what more than `f` name, without a quorum, lets one honest disk hold the only copy. Naming only changes of a certain age moves the boundary and keeps the fault.
