# An auditor with a wrong clock counted as ready for a change of roster

**Found by** an independent test of the fix for changes of roster, by a model.

**How it showed.** Of seven auditors one was down and one had a clock an hour slow. A sound one was removed, and verdicts stopped.

**Cause.** The slow auditor was connected and followed every verdict, so it passed each check. But it seals only at its own cutoff.

**Fix.** A seat whose own status puts its clock over a slot from its peers' is not ready. By that word it can rule out only itself.

**Cost.** None.

**Tests.** `TestAnAuditorWithASlowClockIsNotReady`.
