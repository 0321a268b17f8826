# After a killed place, the next run found no room

**Problem.** Six providers offered room for 360 copies, and `place` was to make 300. It was killed after 224 uploads. The next run made 266 copies, left 24 of 100 files short, and exited with 1.
So did the run after that. `840c2e0` finished, because its providers let their disks hold more than they had offered.

**Cause.** A provider now counts unlisted uploads towards its capacity, and `prune` keeps them for 7 days. The choice of providers was seeded by the catalog, but tasks drew in whatever order they happened to run.
So the second run sent most items to other providers than the first had.

**Fix.** Tasks draw their providers in order, before they start. A second run on the same catalog then makes the same choices, and so does a dry run.
Hashing each item to its providers would survive any change, but loses the even shares of the shuffled deck. It was not built.

**Left open.** The choices differ once another change is signed, an upload fails, or a verdict changes who is preferred. A run signs every 10 minutes, so that much of its uploads can still lie unlisted until `prune`.

[bug-planner-waits.md](planner-waits.md) has the later work on what was left open.
