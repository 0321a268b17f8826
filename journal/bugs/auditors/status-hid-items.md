# `repair status` passed over items in trouble

**Found** by independent tests of the life of a copy and of upgrades, by models. It exited with 0 while six items had no copy at all. It also did while ten files were down to one copy of three, in an upgraded archive that had no number of copies.

**Cause.** The census counted only items with a finished copy. With no stated number, it judged every item by the number that most list.

**Fix.** Every item with bytes is counted, unless it is meant to have no holder. With no stated number, an item that lists more copies is judged by its own.

**Cost.** Between `import` and `place` the command exits with 3, and `ItemsWithNoCopy` fires. Leaving those files out would need a guess at whether the imported file still exists.

**Tests.** `TestAnItemWithNoFinishedCopyIsCountedAsHavingNoGoodOne` and `TestWithNoNumberOfCopiesAnItemIsJudgedByThoseThatItLists`. Both fail on 1cde446b.
