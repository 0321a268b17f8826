# The daemon reads its whole store once a month

**Problem.** A challenge reads 1 KiB, so by calculation a few rotten bytes stayed unnoticed for months. The target is 30 days, also on machines that sleep at night.

| schedule | result |
|---|---|
| Read as fast as is harmless, and then wait for the next month, as ZFS does. | Not built. A byte that is read early in one pass and late in the next waits for over 30 days. |
| Read at the store's size divided by the time left. | Not built. It needs a count of the store, and copies that arrive move the others' turns. |
| Give each copy a fixed time in the pass, from its ID. | Chosen. It needs no count, and the whole state is one time and one position. |

A pass takes 25 days, which leaves five for absence. The scrubber goes by the wall clock, since timers stop while a machine sleeps.
After each read of 8 MiB it rests nine times as long, or as long if it is over a day behind. Its reads wait at the disk behind challenges, as downloads do.
On Linux it drops each range from the page cache before and after reading. Otherwise it could verify memory in place of the disk, and would push out the tree files.

It proves nothing by itself. A failed read takes the way of a client's, so the rules on missing disks apply unchanged.

**Simulated** for 90 days in virtual time, with a disk of 150 MB/s and a crash at every stop (`go test -v ./internal/provider/scrub`):

| machine | longest time between two reads of a byte | the disk is busy for |
|---|---|---|
| 4 TB, always on | 25.0 days | 1.4% |
| 4 TB, on for eight hours a day | 25.6 | 4.3% |
| 20 TB, on for eight hours a day | 25.7 | 18.6% |
| 20 TB, off for three days a week | 28.0 | 10.6% |

**On real processes,** once, with four auditors and `--scrub-every 48s`: one bit was flipped in 6 of 24 copies of 30 MB. The daemon's disk was full, and it was killed every 5 s.
All 6 were admitted, no other was marked, and the provider passed. With the scrub off, none was found.

**Not measured:** challenges on a real hard disk beside the scrub.

**Left open.** A daemon without its key only logs what it finds. Released copies are read too, until they are pruned. Nothing scrubs a stock server.
