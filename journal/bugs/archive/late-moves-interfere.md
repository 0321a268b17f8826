# Other commands between the two runs of a late `move` upset it

**Superseded** by [One planner, and one test for every release](../../decisions/one-planner.md).

**Found by** an independent test of [the fix for late verdicts](move-by-late-verdict.md), by a model. All four came with that fix, and all are open, with no further fix tried.

**How it showed.** A `move` ran while the auditors were down, and so released nothing. Then:

- `place --copies 2` counted the old copies, which the next `move` released. Files had one copy, and `repair list` was empty.
- A second `move --to` another provider exited with 0 and copied nothing, though the first target had failed.
- An `import` gave the names one more copy, and with no spare provider the `move` never finished.
- Finishing one such move forgot the note of another, which then copied everything again or never finished.

**Cause.** Only the release of superseded copies reads the note. Everything else counts them as ordinary copies, and that release asks only whether some good copy is left.

**Why the fix stays.** None of these gives up a last good copy. The fault that it cured could leave an item's only copy at a failing provider, while the old holder was about to leave.

**Tests.** The four in `internal/archive/known_superseded_test.go`.
