# Downloads give way to small reads

> Downloads give way to small reads, on the disk and on the uplink.

## Problem

An honest provider was failed for being used. On a 2 Mbit/s uplink behind a queue of one second, one download was enough. On a hard disk 64 were,
and 10 of 41 intact copies were confirmed lost. In both cases the queue that made challenges late was outside the daemon, where it could not
reorder anything. The daemon must not know who asks, so only a read's length may decide.

## The disk

The daemon holds the queue itself. Four blocks of 256 KiB may be at the disk for downloads, and 32 calls for small reads. Kernel readahead is
off, since each download would otherwise keep a window of its own in the disk's queue, however few calls were in flight. `ionice` was rejected:
it needs a scheduler that honours it, and does nothing for FUSE or NFS.

The same lanes bound the threads that a hung disk takes. With an item's file replaced by a pipe and 500 readers, the daemon had 45 threads,
and turned unready after 10 s.

## The uplink

| option | verdict |
|---|---|
| a default limit on rate | No one number suits 2 Mbit/s and 1 Gbit/s. It is there as an option. |
| a kernel algorithm that goes by delay (`vegas`, `lp`, `bbr`) | A module that may be absent, and that only root may allow. |
| a small `SO_SNDBUF` | Capped by `wmem_max`, so a fast far reader could never be served at speed. |
| a window in the daemon, from `TCP_INFO` | chosen |

Each download keeps under way what its reader took in its bare round trip plus 100 ms. None of the first three was built. The window is a pure
function, so it was tuned in a simulation (`go test ./internal/access/pace -run FillTheUplink -v`), in which a download joins every 3 s.
The longest wait in the queue, for 16 downloads from 10 ms away:

| design | 2 Mbit/s | 20 Mbit/s | 100 Mbit/s |
|---|---|---|---|
| the window, and all rest for 300 ms in every 10 s | 2.6 s | 1.3 s | 0.97 s |
| a newcomer subtracts the queue that others see; a rest lasts a round trip | 1.5 s | 0.42 s | 0.20 s |
| no window doubles while any download sees a queue | 1.4 s | 0.43 s | 0.20 s |
| what a reader took is measured over a whole round trip | 0.60 s | 0.25 s | 0.17 s |

One download gives 0.1 s. The link stays at least 94% used.

Two guesses were wrong. A short rest was meant to show each connection its bare round trip, but a queue that has already grown outlasts it.
And packets were assumed to mix evenly. They pass in bunches, so over 110 ms each connection seemed to own the link, and kept a full window.

On real processes, with the kernel's shaping at 2 Mbit/s, providers with 1, 2, 4, 8 and 16 downloads missed none of 360 challenges each, and no
download failed. The queue held 26 to 75 kB of a possible 250. On a simulated hard disk, 128 downloads cost no challenge either.

## Limits

- Reads of 16 KiB, uploads and very many downloads still crowded out challenges, [until later](../bugs/auditing/crowded-challenges.md).
- Behind a proxy, or on another system than Linux, only `--download-rate` protects the uplink.
- One reader with a long queue of its own makes all downloads rest, for at most a tenth of the time.
- Each mounted file system has [its own lanes](several-disks.md), even if two share a drive.
