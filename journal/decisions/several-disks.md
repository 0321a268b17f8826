# One hung disk of several

> Each disk has its own lanes, found without touching it, so one that hangs holds up no other.

## Problem

A store's items may be links into many disks, but the daemon had one set of lanes. 32 reads of a dead disk took every place, and intact copies on
the others went unserved. Reading the code showed four more things that all disks shared:

| shared | how one disk stopped the rest | now |
|---|---|---|
| the goroutine that reads datagrams | It opens files that memory has. On FUSE and NFS an open asks the server all the same. | Another takes over the socket within a second. While that call hangs, every read goes through a lane. |
| 5,000 places for datagrams that wait | Each request for the dead disk kept one for 30 s. | The oldest gives way. |
| the check for lost copies | It hung at its first copy there, and admitted no loss again. | It leaves that call behind, and passes over a hung disk. |
| the health check | It hung too, and it also puts back what a crashed prune set aside. | Likewise. |

## Telling which disk

A read needs its lane before it touches the disk.

| option | |
|---|---|
| the device number from `stat` | Asking is what hangs. |
| a stuck call gives up its place | The dead disk then takes a thread for each of its items, or whatever bound is set, and we are back where we began. |
| the operator lists the disks | It fixes nothing at the defaults. |
| **follow the path a name at a time, with the table of mounts** | Chosen. Each `readlink` runs in a lane of the disk that holds the name, and a mount point is known without touching it. |

It costs three `readlink` calls for a linked item, on reads that wait for a disk anyway. Folders are remembered for 5 s.
The answer only picks a lane, so a stale one cannot make a read wrong.

## Limits

- A file system that spans several disks, such as a pool or a union, is one disk here.
- Tree files are on the store's own disk, so all depends on that one.
- Auditors see copies that stay silent while others are served. If the disk stays hung they mark those lost, and restored once it is back.

## Result

A daemon had 30 items on its own disk and 10 on a FUSE mount, which then stopped answering. Four auditors and 800 further reads asked for the hung ones.

| | before | after |
|---|---|---|
| reads of the sound disk served, small and large | 0 of 464 | 464 of 464 |
| a file deleted there meanwhile | not admitted | admitted in the next epoch |
| the provider, while the disk hung | failed in three epochs of three | failed in two, then passed on the rest |
| threads | 45 | 42 |

The hung disk's ten copies were marked lost, and all restored in the epoch in which it came back.
