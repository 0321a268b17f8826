# `release` gave up the last good copy without `--force`

**Superseded** by [One planner, and one test for every release](../../decisions/one-planner.md).

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** The verdict had marked the other copy lost. `release` exited with 0, and neither `repair` nor `restore` could get the file.

**Cause.** `Release` counted holders in the catalog. So did the test for a spare copy, by which `move` could hand the only good copy to a failing provider.

**Fix.** Both use `Health.canSpare`, which rests on the judgement that `repair` uses. `release` fetches the latest verdict, and refuses if there should be one and it gets none.

**Cost.** `release` needs `--force` on a machine that can reach no verdict, such as one that keeps the key offline.

**Tests.** `TestReleaseKeepsAGoodCopyUnlessForced`, `TestMoveGivesAFailingProviderOnlySpareCopies`.

**Not taken.** Going by the catalog, with a warning, when no verdict can be fetched. That is the bug again whenever the auditors are out of reach.
