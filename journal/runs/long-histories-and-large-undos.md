# Long histories, takedowns and undos at full size

All runs are on four cores of a Xeon under a load of 100 to 240 from other work, with files in memory. So processor time is the better figure.

## An import of one file, after 20,000 snapshots

The folder had 20,000 changes of one deposit each. They were made by the package's own code in one process, and the mesh was founded afterwards. Then the real command imported over 100 files within one epoch, against four real auditors.
The earlier release was not run at this size, which by calculation needs a minute and 9 GB.

| after | wall, s | processor, s | memory, MB |
|---|---|---|---|
| heads share their history, and the charter is found by the index | 0.81 to 0.83 | 0.97 | 163 |
| one listing of the cache serves a whole look, and each pack's size is checked once in a command and not four times; an edit's view copies no history | 0.50 to 0.54 | 0.67 to 0.72 | 122 to 126 |
| a new snapshot is appended in place | 0.45 to 0.59 | 0.58 to 0.75 | 108 to 119 |
| segments of 64 and not 128, and drafts keep none of their file | 0.43 to 0.55 | 0.57 to 0.68 | 93 to 102 |

The target is 0.5 s and 100 MB. With no history an import takes 0.07 s of processor time and 41 MB.
What is left grows with the snapshots: eight listings of the cache (about a fifth), decoding the history (a tenth), the packs' sizes (a tenth), and listings of the changes. Each snapshot has a pack of its own, and joining those would change the format.

## After 255 added keys

Each added key makes a charter, and every survey of the auditors decoded them all to find the roster before the newest. With no charter it read every change since the founding.
`rosters.json` now has the spans of the rosters, and the newest charter is found by the catalog's index. An import of one file went from 2.2 to 2.8 s of processor time to 0.55 to 0.72 s, in three alternating runs.
That cache was then still up to 32 charters behind. It is now rewritten at each, which was not measured with 255 keys.

## `withdraw` and `repair status`

These are on the [made-up catalog](stripes-at-full-size.md) of 224,000 stripes and 12 million items, or a tenth of it. They time the commands' work on the catalog, and no real command.

| | before | now |
|---|---|---|
| finding a dropped item's stripe and its other items, at a tenth | 2.64 s, on one core | 0.32 s, and 0.47 s of processor time |
| the same at full size | not run | 1.7 s, and 4.5 s of processor time |
| the counts of `repair status` at a tenth, four alternating runs | 2.3 to 2.4 s | 1.7 to 2.2 s |
| the same at full size, one run each | 25 s | 20 s, with the same 77 s of processor time |

A takedown's survey now reads only the stripes that it meets, scans the layouts in sixteen parts side by side, and remembers what it found. A withdrawal takes three surveys, so about 5 s by calculation, where it took 40.
The limit without an index from stripes to items is one scan for each survey, or 3.9 s of processor time.

`repair status` now makes its index of the stripes beside their survey. What stands in the way is processor time: 42% goes to looking up 18 million shards, and 37% to reading and checking each item's layout.
Merely reading those records takes 11 s. Getting there needs the shards' holders in the order of their stripes, which the catalog does not have.

## An undo

    go test ./internal/archive/undo -v -run Large -items 12000000 -dropped 12000000

| items, with three copies each | dropped by the thief | time | live heap |
|---|---|---|---|
| 12 million | 1,000 | 2.3 s | 12 MB |
| 1.2 million | all | 9 to 13 s | 437 MB; 515 before the trails were freed as the change is drawn up |
| 12 million | all | 185 s | 4.1 GB; the process reached 9.2 GB |

These are single runs, with no mesh, names or stripes. Reading the whole chain is cheap. Memory is about 350 bytes for each item that the thief has edited, and the collector doubles that unless `GOMEMLIMIT` is set.
To bound it, the undo would have to go through the IDs in ranges, and a draft would have to stream its records. That was not built.

## Importing many files

Medians of 31 alternating runs against `df57152e`, in processor time:

| | `df57152e` | now |
|---|---|---|
| 5,000 files of 4 kB | 0.35 s | 0.38 s |
| 200 MB of random bytes | 0.27 s | 0.31 s |

The small files were at about 15% more. Each version of a path now has a tagged field, and was parsed about twenty times for it; that is mended.
What stands in the way is the wider search for secrets, which takes half of the time for large files. It now also looks for Base64 in UTF-16, for group keys and invitations, and for a phrase that is broken after its underscore. A quicker test of underscores gained 3%, which is within the noise.

## `place` with an auditor down

It [waits for the next verdict](../decisions/when-a-deposit-is-final.md), and that cannot be shortened on the archive's side. `f`+1 seals adopt a change. An auditor that does not answer may be honest and hold a rival, and `f` of those that confirm may lie.
Nothing that the folder knows rules a rival out, since a backup of it has the same key. Only a higher threshold for adoption would, and that is a change to the rules.
