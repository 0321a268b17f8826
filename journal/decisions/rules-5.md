# Rules 5 stand beside frozen rules 1 to 4

**Problem.** One package computed four versions of the rules, and tested the version on 44 lines of `score` and `docket`. A fifth would have added a third flag to code whose results must never change. Rules 4 also had no pinned root, and only the first release had recorded folders.

**Pins came first.** `TestPromise3VerdictsUnderRules4Recompute` plays 300 random epochs with outages, contests, unavailable copies, withdrawals, late changes, and held and wrong jobs. It checks that each kind of event occurred, and pins the last root, which was computed at `840c2e0`. The older pinned chain, which has batches of other plans and lying authors, now runs under rules 4 too. Neither covers shut-outs or idle auditors.

| option | for | against |
|---|---|---|
| a third flag | no new code | every edit can change an old verdict |
| copy everything | nothing is shared | about 1,400 lines of counting and trust twice, and those are the fast, intricate ones |
| **copy the judging, and share the counting** | what anyone edits tests no version | a change to `tally`, `trust` or the counts in `docket` can still move an old root, and only the pins guard that |

The third was built. Before any fix went in, rules 4 were routed through the new `v5` for one run, and both pinned roots held. So the copy began equal.

`docket` still asks for the version where auditors must agree with the verdict on what is valid: the caps on claims, and how long a job can count or be claimed.

**Passed epochs** are a section of their own. A new field in the provider's row would have been simpler to read, but released clients refuse a longer row, and they ignore an unknown section. The count was first meant to start anew at each failure. Volunteers sleep or drop out most days, so few would ever have reached a week. A failure takes one off instead.

**A surprise.** Raising the default to 5 changed the hash of every test's genesis, which seeds all draws. `TestAFirstLossIsInTimeUnderTheTightestCap` then failed with the scoring unchanged. At `840c2e0` it fails for 10 of 130 seeds, each time by one provider of about 80. So the miss is old, and it is now stated in the known issue on late losses. The simulation founds its mesh with a fixed genesis and raises the rules before epoch 1, so that a seed keeps its draws.
