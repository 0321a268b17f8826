# `add`, `remove` and `drop`, run again after a kill, hid their unsent change

**Found by** an independent check of recorded requests against the promises, by a model.

**How it showed.** The second run failed with "has no client named", so a removal looked done while no auditor had it.

**Cause.** Only a command that succeeded, or had nothing to change, went on to deliver.

**Fix.** A command that fails asks the auditors, and says so if no quorum has the newest change. One that signs what was owed and has nothing more to change now delivers.

**Cost.** A round of requests after a failure.

**Tests.** `TestSubmitReachesTheRosterInOfficeBehindSeveralChangesOfRoster` covers `Unsent`.

**Tried.** Delivering was not taken: a mistyped command would send changes that `--no-submit` had held back.
