# What the fixes to crashes, relays and the search for keys cost

**Method.** `1cde446b` and `f1936b50` ran in turn, three times each, on one machine of 32 cores. The table has the range of the runs, and includes the cost of all earlier fixes.

| what | `1cde446b` | `f1936b50` |
|---|---|---|
| importing a catalog of 300,000 items (`BenchmarkImport`) | 0.86–0.94 s | 0.76–0.88 s |
| drawing a copy (`BenchmarkRead/Nth`) | 1.7–1.9 µs | 1.5–1.8 µs |
| scanning its items (`BenchmarkScanItems`) | 36–48 ms | 61–67 ms |
| hashing 32 MiB of noise and searching it for keys (`BenchmarkHash`) | 36–38 ms | 60–63 ms |
| the same for text | 37–44 ms | 80–83 ms |
| a challenge on a new connection (`BenchmarkCachedItem`) | 439–484 µs | 457–488 µs |
| a relayed challenge (`BenchmarkReads`) | 1.23–1.31 ms | 1.03–1.33 ms |
| a relayed download of 32 MiB | 43–51 ms | 39–44 ms |
| scoring a usual epoch (`BenchmarkCompute`) | 122–134 ms | 126–169 ms |
| scoring with a fifth dead | 178–187 ms | 209–254 ms |
| scoring with 99 slanderers | 232–311 ms | 254–348 ms |

**Result.** At the median, a scan of the catalog takes 1.6 times as long, now that each node is copied before it is checked. Hashing with the search for keys takes 1.7 to 2 times as long, and scoring with a fifth dead 1.3 times. The other ranges overlap. Nothing was profiled.

**Not measured:** the planner and `repair status`, the close of an epoch, concurrent downloads, and the gateway since [the last comparison](cost-of-rules-6.md).
