# Liars' first false claims at a provider delay a true one

Let `f + 1` accusers with clean records each claim another copy of one provider lost, in the same slot. In world `i` accuser `i` is honest, its copy is lost, and the others lie.
Until an auditor reads one of those copies, all worlds give it the same inputs: the liars act as the honest accuser would. So whatever order the auditors read in, the true claim comes last in some world.
The cap on a provider's load turns that order into time. Screening shortens it, from `f + 1` reads for each false claim to about ten, and no rule brings it to nothing.

A provider can also refuse an honest auditor a copy once, and serve it to everybody else. The others then see exactly what they would if that auditor had lied.
So it can give honest accusers any record that liars have, and no order by record puts the liars last. That costs it a failed challenge each time.

This does not show that three epochs is the least delay. [Finishing screened claims first](../bugs/auditing/true-claims-went-last.md) shortened it where liars shield a lost disk. That the [record of false accusers](../bugs/auditing/liars-fill-one-providers-rechecks.md) ends with a restart is a choice, since the agenda keeps nothing on disk.

**Test.** `TestKnownBugLiarsCanFillAProvidersRechecksOnce`.
