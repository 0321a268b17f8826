# Repair's speed

**Problem.** It had never been measured. With 20 Mbit/s uplinks it should grow with the providers, and 144 GB should be at its targets in 15 minutes.

**Real daemons,** each behind a proxy that sends 20 Mbit/s, with items of 12 MB: 6, 12 and 24 providers repaired 9.3, 15.4 and 31.8 MB/s (`go test -tags e2e ./bench -run RepairO -large -v`).
They sent about 1.5 times the bytes, because a target lets its backup holders race for each piece.

**Simulated.** The product's planner, dispatching and signing run in virtual time (`go test ./internal/archive/place -run Of144GB -full-repair -v -timeout 1h`). The daemons and lines are models:
20 Mbit/s up, 100 down, round trips of 100 ms, and no loss, disks or races. Each item has three holders left.

| 144 GB in items of | providers | archive's line at 20 Mbit/s | at 1 Mbit/s |
|---|---|---|---|
| 160 MB | 100; 1,000; 40,000 | 13:42; 2:11; 1:18 min | |
| 2 MB | 40,000 | 1:45 | 14:15 |
| log-normal sizes up to 5.9 GB, from one holder each | 40,000 | 43:58 | 44:00 |
| the same, with large items from all holders | 40,000 | 14:42 | 14:50 |

The largest item sets the time. One of over about 6 GB misses the target, since three uplinks carry at most 6.75 GB in 15 minutes (calculated).
The model overstates the gain, because real races already share some of the work: one real item of 270 MB took 55 s before, and 46 s after. With 100 providers, the bytes that races waste would put the time over 15 minutes (calculated).

| who is a preferred source | result |
|---|---|
| all holders, for every item | 12.0, 20.1 and 42 to 45 MB/s, with 1.08 times the bytes. But in three of five runs with 24 providers, `repair` exited with 1, as providers failed audits. The old program did so in none of five. |
| all that serve under eight fetches, for items of over 1 MiB | One of two runs made a fifth copy of an item. One holder had every item, on 2 Mbit/s. |
| the same, for items of over 256 MiB | Chosen. It changes only the items that decide the time. |

The cause of those failures is not known. The machine was overloaded, and the test mesh allows 1 s for an answer, where the default is 5. With the kernel's shaping in place of the proxy, the first option passed three of three runs. It deserves a quiet machine.

**Left open.** That holder on 2 Mbit/s took up to 4.2 s to answer a challenge, with the old program too. Races are not counted among its eight fetches.
