# A pool with one disk unmounted had its copies admitted as lost

**Found by** a model that ran a store on mergerfs over two disks, and started it with one of them unmounted. All 17 intact copies on that disk were marked lost in the next verdict.

**Cause.** The store's identity proves the disk that it lies on. A pool spreads files over several, and shows no error for a missing one.

**Fix.** The daemon asks the system for the type of the file system. In a pool, an absent copy is unavailable: the daemon reports it to the auditors, and is not ready. Wrong bytes are still a loss.
`accept-loss` covers the copies that are absent when the daemon takes that word, and no later ones. A hashed folder in a pool has no stamp.
In the same test, none of 18 copies was marked lost in four verdicts, and all 18 were after `accept-loss`. Only mergerfs was run. The other types are known by name.

| option not taken | why |
|---|---|
| An identity on each disk | The pool chooses the disk for each new file. |
| Note the pool's total size | A guess: another disk of that size, or a bare mount point on a large disk, passes it. |
| Read mergerfs's list of branches | It serves one product, and the paths need not be visible in a container. |
| No absence is proof on any FUSE mount | Each deleted file on NTFS or rclone would need `accept-loss`. |

**Cost.** A file that is really deleted from a pool waits for the archive's patience, or for `accept-loss`. The accepted copies are kept in memory only. A verdict that lists them keeps them lost,
but a daemon that restarts is not ready until they are replaced or `accept-loss` is run again.

**Superseded** in part by [bug-pool-behind-share.md](pool-behind-share.md): the daemon now lists the file systems that are whole, and not the pools.
