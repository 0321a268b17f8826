# What the fixes to stores, imports and inventories cost

**Method.** `1cde446b` and `5a28208f` ran in turn, three times each, on one machine of 32 cores whose host was shared. The table has the range of the runs.
`5a28208f` has only two runs of the archive's commands, since one met the time limit of 70 s. Every other run took 68 or 69 s, nearly all of it in setting up.

| what | `1cde446b` | `5a28208f` |
|---|---|---|
| a challenge on a new connection (`BenchmarkCachedItem`) | 208–257 µs | 209–246 µs |
| a small read on a new connection | 358–379 µs | 353–400 µs |
| `import` among 20,000 names (`TestEverydayCommands`) | 228–405 ms | 235–285 ms |
| `place` | 174–305 ms | 215–222 ms |
| `drop` | 223–300 ms | 246–394 ms |
| `inventory` of 60,000 rows (`TestInventory`) | 196–286 ms | 236–241 ms |

**Result.** No cost stands out from the noise at this size. `TestInventory` failed after its timing, since it did not count the inventory's new mark. It now does.

**Not measured:** full scale, `drop` after a large inventory, `restore`, reads of small items that are not in memory, and the syncs for a job and for an auditor's stamp.
