# While the auditors were silent, `import` stored no names and blamed the providers

**Found by** an independent test of the fixes to the archive's commands, by a model.

**How it showed.** It took 111 s, against 42 s in the second version.

**Cause.** Each of its changes waited 10 s for the auditors, and those waits used up the time for storing the names.

**Fix.** After it has waited in vain for a quorum, a command signs for a minute without asking again. Delivery always asks, and so does a change of roster.

**Cost.** None: auditors that do not answer were no reason to refuse before either. The case now stores the names, and takes 61 s.

**Tests.** `TestSilentAuditorsAreNotWaitedForAtEachChange`.
