# An upgrade raised the archive's number of copies

**Found by** an independent test of upgrades, by a model. An archive of `840c2e0` had 20 files at 2 copies and 3 at 5. Given `--copies 2`, it stored 5, and the 20 files went from 40 copies to 100.
A plain `place` raised an archive with 2 copies of everything to 3, and did not say so.

**Cause.** With no number in the catalog, the holders of the stored names won over `--copies`, and earlier releases gave the names the most that any `place` had asked for. `place` also took at least 3 for a number that nobody had stated.

**Fix.** The names only confirm the number that most items have. A plain `place` keeps that number, says so, and asks for `--copies` where `repair` would.

One holder is what any inventory gives, so it shows no choice. Keeping 1 there would leave later imports with one copy. So `place` keeps 1 only if the archive placed most items itself, by a sample of 1,000, and otherwise takes 3 as before.

**Cost.** The first `place` after an upgrade fails if the items show no number. An archive of one copy that starts again from an export gets 3 unless it gives `--copies 1`, and is told.

**Tests.** `TestAnUpgradeKeepsTheNumberThatIsAskedThoughTheNamesHaveMore`, and those that begin with `TestAPlainPlace`.
