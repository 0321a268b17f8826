# Rules are signed only if a quorum says that it knows them

**Problem.** Auditors name no change past one whose rules they lack. So rules that fell due while more than `f` lacked them held up every later change, even a call-off.
`params` checked only an immediate change, and counted silent auditors as ready. The archive and the auditors also guessed each peer's release from which fields its status lacked.

**Options.**

| option | why not |
|---|---|
| Let a seal name a call-off past the unknown rules | Such a seal also covers those rules, and a liar could have them adopted. |
| Refuse `rules=` with a schedule or `--no-submit`, and ask every seat | One dead seat would then block a raise by hand, which is the only way past a dead seat. |
| **One test for every raise: a quorum answers that it knows the rules** | Chosen. A schedule is still allowed, but no longer a way to give auditors time; the automatic raise does that. |

An auditor that does not state its newest rules now counts as lacking them. That removed about 90 lines that told releases apart, and two known issues that concerned only old programs became steps of the upgrade.

**What remains.** More than `f` auditors that go back to an older program after saying that they know the rules hold changes up until they upgrade again. Verdicts go on.
