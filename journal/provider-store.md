# One store layout for folders, buckets and stock servers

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

Progress is saved once a second, not for each file, so that small files are not bound by syncs. A crash repeats that second
and the files in flight. One very large file is not resumed in its middle.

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
