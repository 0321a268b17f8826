# The service uploaded new files while `place` did

**Found by** a model that followed `docs/archive.md` on real processes, with the archive behind 1 Mbit/s: start the service, then `import` and `place`.

**How it showed.** Placing 9.2 MiB in 510 files took 218 s. The service logged 10.4 MB of uploads of its own. Nothing was lost.

**Cause.** An imported item has no copy, so the service's next round repairs it from the imported file. Neither process knew of the other's uploads. Any `place` that outlasts an epoch met this.

| option | |
|---|---|
| the service never uploads an item that has no copy | An interrupted `place` would then need a person. |
| one lock for all copying | Repairs would wait for a `place` that takes days. |
| `place` holds a shared lock, and the service passes over items with no copy while it is held | Chosen. The system frees the lock if `place` dies. |

**Result.** A second run, with 9.1 MiB, took 134 s, and the service uploaded nothing.

**Left open.** A service in another folder does not see the lock, and two runs of `place` still repeat each other's uploads. A `place` that is paused keeps the service from those items.

[bug-planner-waits.md](planner-waits.md) has the later work on what was left open.
