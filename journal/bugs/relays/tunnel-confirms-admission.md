# A tunnel's 404 confirmed a forgotten daemon's admission

**Problem.** A daemon of an earlier release runs on after a move, and admits the copies that it lacks. The new machine is down, and its tunnel answers 404.
The auditor took that for confirmation, so intact copies were marked lost.

**Cause.** [The test of admissions](../providers/admission-unconfirmed.md) accepted a 404 or 403 without `Auditmesh-Missing`, because earlier daemons do not send that header. Nothing can tell their 404 from a tunnel's.

**Fix.** The exception is gone. An admission is confirmed by the same answers that count as bad data in a challenge.

**Cost.** Auditors drop the admissions of a daemon that has not been upgraded. Its lost copies are marked unavailable by votes, and a large loss can fail it until it upgrades.
We had judged that cost too high. But it is temporary and the provider can end it, while a false loss makes the archive give up a sound copy.

**Not taken.** Recognizing an earlier daemon by the text of its answer would work, and would be code that only serves old programs.

**Superseded in part** by [bug-earlier-daemons-admissions-dropped.md](../providers/earlier-daemons-admissions-dropped.md), which takes that option and removes the cost.

**Test.** `TestATunnelsNotFoundConfirmsNoAdmission`.
