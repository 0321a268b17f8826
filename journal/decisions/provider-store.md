# One store layout for folders, buckets and stock servers

> One store layout serves folders, buckets and stock servers.

## Problem

Providers have data under their own names, often too much to copy. The catalog knows only IDs. A stock web server has no
software of ours that could translate.

## Options

| | why not |
|---|---|
| a path for each placement in the catalog | 36 million paths at every auditor, and a catalog change for each rename |
| an index database in the daemon | stock servers cannot use it, and the daemon and `provider hash` would compete for its lock |
| hard links | they stop at the edge of a file system, and keep deleted data alive |
| a fixed path for each ID, which may be a symbolic link | chosen |

These were not built or measured against each other; only the last meets all the needs. With it the daemon has no index and
no start-up scan, `provider hash` can run beside it, and nginx serves the same folder with two lines of configuration. S3 has
no links, so there a small object holds the original's key, at two more requests a read. A bucket with no daemon needs copies.

## Not losing data

- An upload is hashed into a scratch file and renamed only if it matches. So it never writes through a link into the
  operator's own file, and a bad upload cannot harm a good copy.
- A link never replaces a stored copy, even when the store lies inside the folder being hashed.
- Every run of `provider hash` links each item to a file that it has just seen. Trusting the earlier link would lose an item
  when the one of two duplicates that it led to was edited.

Progress was first kept in bbolt, which maps its file and trusts it: one damaged page ended the process. It is now a log of fixed records, each with a
checksum, and a bad record only has its file read again. That costs 100 bytes of memory a file. One very large file is not resumed in its middle.

The notes were trusted too far in two more ways. Size and time of modification do not identify a file, since `cp -p` sets the time, so the stamp has
the inode and the time of the last change of status. And a tree file of the right length was taken to be right. It is now hashed up to the ID
on every run, which reads 0.2% of the data.

## A missing disk is not a loss

A daemon started on an unmounted disk made an empty store, called itself ready, and said 404 until its copies were confirmed lost.

| option | verdict |
|---|---|
| a command that makes the store, and a daemon that never does | It breaks every first start in the docs and in scripts. |
| a marker file in the store | Its absence is also what a first start looks like. |
| compare device numbers, or read the table of mounts | Numbers change between boots, and nothing says which mount was meant. |
| an empty store says nothing is missing, and is ready only if nobody expects more of it | chosen |

Two witnesses may expect more: a note outside the store, and the verdict. Neither is enough alone. A store from an earlier release, or in a
container, has no note, and a daemon with `--archive-key` sees no verdict. Uploads are refused meanwhile, since the first would make the wrong
folder look real.

A link's target counts as deleted only if its folder still has other files. That errs towards "unavailable" when a whole folder is deleted, and
`provider accept-loss` settles it. A flag on the daemon was rejected: left in a unit file, it would turn the guard off for good. A bucket's object
is missing only if a listing agrees, because a gateway says 404 to everything while its backend restarts.

## Who may write

An upload's permit names the provider's key, not the mesh, because the archive places copies before the genesis exists.
Starting from the genesis charter at each restart was the first design, and wrong: it would bring back removed clients and a
rotated archive key until a verdict arrived. Once the charter could have changed, the daemon admits nobody until it has a
verdict, from the auditors or from its own record.

## A killed `provider hash`

A test signals the real command at six points beside a running daemon, and compares every tree in the store with the right one
(`go test -tags e2e ./e2e -run KilledHash -v`). No half-written tree was ever in place, since trees are renamed in before their links.
It did find that the unfinished inventory, under a random name, stayed behind, and that the next run hashed it if it lay among the data.
That file now has one name and a lock. Unfinished trees stay in `v1/scratch` until the store is opened an hour or more later.
