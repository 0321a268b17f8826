# What rules 6 and the fixes to daemons and the gateway cost

**Method.** `1cde446b` and `ab5e4267` ran in turn, three times each, on one machine of 32 cores. The table has the range of the runs.
The host was busy during the third pair, and the new gateway's third run met the time limit of 40 s before its first figure.

| what | `1cde446b` | `ab5e4267` |
|---|---|---|
| scoring a usual epoch (`BenchmarkCompute`) | 112–135 ms | 115–147 ms |
| scoring with a fifth dead | 163–181 ms | 178–225 ms |
| auditing a calm epoch (`BenchmarkEpoch`) | 0.76–1.01 s | 0.77–0.99 s |
| auditing a bad epoch | 0.92–1.26 s | 0.95–1.40 s |
| settling with 30 auditors, none vouched (`BenchmarkSettle`) | 305–374 ms | 308–336 ms |
| a challenge on a new connection (`BenchmarkCachedItem`) | 393–528 µs | 444–816 µs |
| the gateway's hot files by ID, a second (`TestGateway`) | 8,677–9,428 | 6,724–7,111 |
| hot files by path | 8,466–9,194 | 5,875–6,225 |
| cold files by path, with 8 clients | 3,293–3,591 | 2,669–2,717 |
| a large item | 1,038–1,095 MB/s | 865–926 MB/s |

**Result.** The gateway serves 20 to 30% fewer small files a second, and a large one about 15% more slowly. A challenge was slower in each pair, by 13 to 55%, and so was scoring with a fifth dead, by 8 to 25%. None of this was profiled.

**Not measured:** scoring with many jobs or admissions, S3 listings, and a daemon that paces its transfers.
