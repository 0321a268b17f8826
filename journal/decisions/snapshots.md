# Names as snapshots

This supersedes `names-in-the-mesh.md` and `manifest-checksums.md`.

## The problem

The names were one file of JSON lines, committed apart from the catalog, and merged with their stored copy by revision numbers. More than a dozen `bug-*` entries here come from those two disagreeing.
Every command read or rewrote the whole file. At a million names, importing and placing one file took 57 s, and `get PATH` 7.6 s. Nobody without the archive's folder could use a path.

## The design

Each edit appends to a log the nodes of a B+ tree that it changes. One change lists the new head, its packs and the new files, and drops what the edit gave up. `docs/names-format.md` has the bytes.

| question | options | chosen, and why |
|---|---|---|
| shape of the tree | a tree for each folder, as in restic; one tree over whole paths | Whole paths. A flat folder of a million names would be one 50 MB object to rewrite (calculated). Byte order is also what S3 lists by. |
| where nodes end | by content, as in prolly trees; by size | By size. Nothing needs two writers to reach the same bytes. |
| items | one for each node; one pack for each edit; a log | A log. Nodes would be about 120,000 items at 12 million names (calculated), and packs would grow with the edits. A reference is an offset in the log, so small packs can be joined without rewriting any node. |
| keys | one for the log; one for each node, in its parent | For each node. The cache must be readable without the archive's key. With one key, a copy of the cache would read all later names too. Rotation then rewrites only the head. |
| finding the head | a field in the signed change; the shape of its ID; a marker entry | A marker. A field needs a new version of the change, which old auditors refuse. The shape cannot tell ours from a look-alike without the key and a provider. |
| finding the public head | the neighbour in a proof of absence; fixed IDs whose sizes spell it | Fixed IDs. They need only the proofs that every auditor and mirror already serves. They cost 14 proofs for each verdict, asked at once. |
| paths by item | a second tree in the mesh; a local index | Local. IDs are random, so importing 10,000 files would rewrite 10,000 leaves, about 100 MB (calculated), and keep them for good. |
| uploads | before listing, as before; after | After. The names' items are then like files, so `place` and `repair` need no code of their own for them, and no upload is orphaned. |
| publishing | follows imports; only when asked | When asked. Following would publish names by accident, and point readers at files that no provider holds yet. |

Only the chosen options were built.

## Figures

`go test ./internal/archive/names -run CostsLittle -v -names 12000000`, on four cores of a busy machine. It has 12 million made-up names and as many items, a million of them in one flat folder, where the edits are.
Two real daemons hold the names over loopback. There are no auditors, and only four providers. Each step opens the archive afresh, in one process. These are all three rounds of one run.

| | seconds |
|---|---|
| import one file, and store the names | 0.13, 0.09, 0.10 |
| place it | 1.70 the first time, which scans the catalog; then 0.05, 0.06. That gain is from the planner's checkpoint. |
| drop it, and store the names | 0.10, 0.12, 0.13 |
| resolve a path; list a folder of 1,000 | 0.003; 0.002 to 0.003 |

The names take 644 MB in 79 items, which is 54 bytes each. An edit of one name adds 38 kB.

## What did not go

The plan was to delete all merging. One replay stays, in `replay.go`. Without it, an import in an out-of-date folder loses its names when `recover` sets its change aside, and no folder could import while the newest head is out of reach.
It differs from the old merge: it runs once for each head, on what changed since the last common snapshot, so it needs no records of drops. The same code takes in an unsigned import, a manifest, and the names of an archive that starts again.
The old merge and mend also stay, smaller, for manifests that are not converted yet.

## What it costs

- A flipped bit spoils a node of about 100 names, where a line with a checksum lost one. So the cache keeps a spare of each item until a provider holds it.
- Snapshots are never forgotten, so the log only grows, and dropped names stay in older snapshots.
- A name whose item was dropped after its import becomes an earlier version, with a warning. Before, `place` failed until a person chose.

## Wrong guesses

- That a drop needs no record at all. The seeded test of inventories failed on: import, inventory, drop the name, import again, drop again. The mark had gone with the first name. Such a drop now leaves a record.
- That copying a hasher makes the search for the head's ID cheap. Its state has 18 KiB, and the search took 44% of one test's processor time, besides collecting garbage. Each try now hashes only the last block.
- That the lock on the names keeps the listed head still during an edit. The service fetches other folders' changes without it. An edit now checks the newest marker when it signs.
