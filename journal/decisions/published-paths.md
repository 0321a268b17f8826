# A published path names one content for good

**Problem.** `publish` could give a path other bytes. Most tools resume, read in pieces and compare copies by path alone, and never say which content they have begun.
The gateway tried to guess that from a table of who had been sent what: 426 lines, and a file of up to 64 MiB. Tests with real tools, by a model, kept finding holes in both directions.

| after a replacement | result |
|---|---|
| `wget -c` at a second gateway, with another program, or behind nginx's cache | a file of two versions, and exit 0 |
| `aria2c -x4`, resumed after two hours | 10.9 MB of the old file and 28.4 MB of the new, and exit 0 |
| `s5cmd sync --delete` | deleted the corrected file, and exit 0 |
| `aws s3 sync`, with the same size | kept the old file |
| a Parquet reader, with the same size | 412, still after 30 days |
| one reader's `s5cmd cp` | kept all users of s5cmd from the file for an hour |

Gateways that shared the table also shared its lock, so a paused one hung the others.

## Options

A study tried the first three on a mock server with real `wget -c`.

| option | direct | behind a caching nginx | |
|---|---|---|---|
| redirect each path to `/items/ID` | joins | joins | The tool asks for the path again. |
| a replaced path refuses ranges with no condition | safe | joins | It also shuts out every reader of pieces for good. |
| a path never changes | safe | safe | Chosen. Zenodo does the same. |
| more rules in the table | | | Not tried. A longer memory stops more joins and refuses more honest readers, since both send the same request. |

## How a path stays bound

A path that is published is bound by its own entry. A path that leaves gets a *binding* in the same tree, under a hash of the path, with the ID that it had. One type makes every edit, so nothing can leave without one.

- **Not the path in the clear.** That would publish a withdrawn name for ever. With the hash, a reader who knows the path gets 410, and nobody can list it. A guessable path can still be confirmed.
- **Not a burnt path.** A mistaken `unpublish` would then cost every address that readers have. The path may return with the same bytes.
- **Not a binding for every path.** That would have made `drop` simpler. But hashes have no order, so publishing a few thousand files would rewrite most nodes of the bindings, and the upgrade would rewrite the tree. Now the upgrade only moves the head to its record.
- **Not a record of the catalog for each binding.** Every auditor would hold them, and they would not come along when an archive starts again. The tree comes with the names.

If the newest published names are lost, their bindings are unknown. Each name that the archive knows to have used is then closed: it takes back only the paths that the older tree has. A name that only the lost names knew cannot be closed, and the command warns of that.

`publish` takes a folder whole or not at all. Publishing the unchanged files and naming the others would leave a mix of two editions under one name.

## Wrong guesses

- Deleting the gateway's special headers for nginx would have brought back an old bug. With `no-cache`, nginx strips the range and sends the whole file, which `aws` takes for its range. Files by path now have `max-age=60`, which is true of a path that never changes.
- The first version made the last `unpublish` wait for an upload, since its bindings are a new item. That [was once a bug](../bugs/gateway/killed-unpublish-stays-public.md). It now points readers at nothing first, so until the upload they get 404 in place of 410.
- Dropping a path's current version used to withdraw the path. With editions, dropping a bad correction by its ID would have taken the file out of the older edition too.

## Costs

- There is no `latest.csv`, and a correction does not reach `wget -N` or `rclone sync` by itself. Readers must move to the new edition.
- An edition repeats the names of its unchanged files, but not their bytes.
- Caches may serve a withdrawn file for a minute.
- Withdrawing takes 48 bytes of memory for each path, by calculation, and a drop reads all published paths of the folders that it touches, to find links. Neither was measured at scale.

**Tests.** `TestAPathNeverNamesTwoContents` and the others in `internal/archive/publication`, and with real tools `TestCommonToolsFinishTheirEditionAcrossACorrectionAndANewGateway`.
