# Copies go from provider to provider

**Problem.** Every repaired byte passed through the archive's machine, so one uplink bounded all repair.

**Design.** The archive posts a signed order, and the target's daemon downloads the item as a client would. [The protocol](../../docs/reference/provider-protocol.md#assignments) has the details.
`provider/pull` has the queue. The copy then passes the same checks as an upload, by the same code: the store's identity, the room, the basis for `prune`, the hash and the sync.

| choice | instead of | why |
|---|---|---|
| The target fetches. | The source sends. | A stock server or an earlier daemon can be the source. Several sources add their uplinks, and copies with different damage make a whole one. |
| The order is answered at once, and the archive asks later. | One request that lasts until the copy is made. | A copy can take hours, and either side may restart. |
| The order names the sources. | The daemon reads the catalog. | Each daemon would need the catalog, and the copy would have to be listed before it exists. |
| The daemon remembers each order's digest until it expires. | It takes only orders with a later time than the last. | A second archive machine with a slower clock would be ignored. |
| A copy that the daemon has is rewritten from itself. | Verifying it in place. | `prune` goes by the time of writing, and a read from the cache does not show that the bytes are on the disk. It also leaves one path for new, sound and damaged copies. It costs a local copy. |
| Progress is the length of the unfinished file, which is hashed again on a resume. | Syncing it and saving an offset. | No sync while copying. After a power cut that damaged the file, the item is fetched twice. |
| The bytes of a failed assignment stay for an hour, and count against the capacity. | Deleting them. | The archive usually has other sources. |

**A wrong first choice.** Every failure was tried three times over 20 s. In a mesh whose daemons may not reach each other, each copy would have waited that long for its upload. An assignment that has no byte yet now fails at once.

**Faults on real processes,** with items of 40 MB and sources limited to 10 MB/s, run once:

| fault | outcome |
|---|---|
| one of two sources is killed, or frozen | done from the other |
| the target is killed five times | done; the last run fetched 9.5 MB |
| the unfinished file is damaged while the target is down | done, after fetching it again |
| the only source is damaged in the middle | `no-source` after 22 s, with the byte; a second order fetched only the other half |
| the target's disk fills before or during the copy | `no-room`, and the unfinished file is gone |
| the source is nginx, or its disk is full | done |
| the target is `840c2e0` | `ErrUnsupported` |

**Challenges beside the copying.** The target paces its connections as it does uploads. We timed reads of 1 KiB while four copies were fetched through a router with a 2 s queue.
Each row is one run of about 50 s, in network namespaces, with Reno. The time to answer a challenge is 5 s.

| the slow line, and the sources | median and worst read | without the target's pacing |
|---|---|---|
| the target's 2 Mbit/s, three nginx servers | 0.66 s, 1.56 s | 1.66 s, 3.79 s |
| the target's 20 Mbit/s, three nginx servers | 0.28 s, 0.52 s | 1.02 s, 1.72 s |
| the target's 2 Mbit/s, three daemons | 0.54 s, 0.79 s | 0.62 s, 0.88 s |
| the target's 20 Mbit/s, three daemons | 0.23 s, 0.34 s | 0.27 s, 0.44 s |
| the 2 Mbit/s of one daemon that is the source | 0.35 s, 0.40 s | |

The copies took 8% to 15% longer than the bare bytes would at the line's rate, headers included.

Our first measurements had only daemons as sources, and showed no gain from pacing. We blamed BBR, and then the lack of a router. With both changed the gain was still small, since a daemon already paces what it sends.

**Left open.** A source that sends 16 KiB every 29 s holds one of the four turns until the archive cancels, or the time runs out. The monthly limit counts only what a daemon sends, as before.
