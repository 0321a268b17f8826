# What the last fixes to the gateway, pacing and the planner cost

**Method.** `1cde446b` and `5f72f723` ran in turn, three times each, on one machine of 32 cores. The table has the range of the runs, and includes the cost of all earlier fixes.
The host was very busy, so the figures are up to six times worse than [earlier ones](cost-of-rules-6.md), and only large differences show. The new gateway's first run met the time limit of 75 s before its hot files.

| what | `1cde446b` | `5f72f723` |
|---|---|---|
| choosing three holders among 40,000 (`BenchmarkPlaceThreeCopiesAmong40000`) | 724–901 ns | 774–829 ns |
| the same, all in one network | 3.0–3.6 ms | 3.4–4.3 ms |
| a challenge on a new connection (`BenchmarkCachedItem`) | 795–844 µs | 518–791 µs |
| a download from a daemon | 246–292 ms | 207–278 ms |
| the gateway's cold files by path, a second (`TestGateway`) | 600–1,026 | 487–1,128 |
| hot files by ID | 1,501–3,543 | 1,238–3,651, two runs |
| hot files by path | 2,342–3,030 | 1,592–1,812, two runs |

**Result.** Hot files by path are about a third slower, as in the earlier comparison. No other slowdown is outside the noise. Nothing was profiled.

**Not measured:** an auditor's reads, whose benchmark (`BenchmarkRunner`) gave no figure within 40 s at either commit; edits of the names; and the close of an epoch.
