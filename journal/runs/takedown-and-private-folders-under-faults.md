# Takedown and private folders under faults

> Real meshes met kills, races and a stolen key while files were withdrawn, encrypted and checked. No read gave a wrong byte. The faults were nearly all where two features met.

The runs were written from the manual and from reading the code, by a tester who wrote none of it. Each mesh had four auditors, five to ten daemons on loopback, and epochs of 5 to 8 s.
The program was unpatched, but for the runs of the alerts, and made 8 to 28 runs for each provider. Daemons kept released copies for 10 to 200 s. All ran on four busy cores, beside [the large run](stripes-under-faults.md#with-the-real-wait), so some verdicts were thin or late.

## Takedown

Six paths were withdrawn: whole copies, tiny and multi-stripe files, a file in mid-conversion, and ones with a twin or an earlier version. Each had been read through a gateway, and by a job.
`withdraw` was killed three times for each, one holder was off, and the service ran in another folder with its own key.

| promise | seen |
|---|---|
| the stripes' other files stay readable | 2,569 reads in two runs, all right |
| gateways and daemons stop serving the bytes | after the first fix below, no path, ID, long read or short read gave them |
| no honest holder fails for that | none failed at the end, with inspections on |
| `import` refuses the bytes | also from a depositor, and with `--bring-back` |
| pruning leaves nothing | after that fix, a search of every daemon's and auditor's folder found none, the caches of jobs included |

| fault found | now |
|---|---|
| A takedown that lost a race removed the name, and left the item listed and served. Later commands exited with 0. | The command repeats until its record stands. |
| An undo brought back a withdrawn file's name, so `restore` failed for good. | It leaves that out, and says when it lists the old stripe again. |
| Shards that a killed `place` had uploaded were served for a week more. | Those of the folder itself are refused. Another folder's are a stated limit. |
| An undo listed the stand-ins for such shards, and every later `place` failed. | It leaves them out. |
| An earlier version with another file's bytes destroyed that file, so a thief's import could mislead the root. This was read in the code. | It needs `--all-twins`. |

Each of those fixes was checked on a real mesh. One more, for a shard that moves after the takedown, was found by reading and not run.

**Pruning can begin a day late.** In 5 of 12 runs of one script, a withdrawn shard stayed on disk beyond `--keep`, though its daemon refused to serve it. We first blamed the load, wrongly.
`provider prune` would have deleted it, and the daemon's own list of its copies was many epochs old. By the code it fetches that again when their number changes, or after 24 hours. Repacking can swap one shard for another, which leaves the number as it was.
Pruning now asks each verdict about the withdrawn copies that the daemon stores, whatever its list says: `TestAWithdrawnCopyDoesNotWaitForANewListing`. That script was not run again.
Any other copy that is swapped can still stay a day longer. Fetching the list at each change of the catalog would have every daemon do so in most epochs.

## Private folders

| promise | seen |
|---|---|
| nothing plain leaves the machine | No provider's or auditor's folder or log had a file's bytes, BLAKE3 or SHA-256, or any name. |
| kills in `import`, `place` and `--encrypt-again` cost nothing | A member restored every byte. |
| a removed member opens no later file | The `age` library, with that member's keys, opened the 35 earlier files and not the later one. But see the last fault below. |
| an embargo's end opens only the present files | Earlier versions, deleted files and later imports stayed closed. |
| an import in the clear is refused | also through a link, with `--as`, and from another folder of the archive |
| `undo` mends a thief's drops, and the phrase recovers all | Every byte came back, also after a new phrase. |
| a member's gateway gives ranges, and nothing to a web page | It refused another `Host`, and allowed no other origin. |

| fault found | now |
|---|---|
| A file whose stripe was lost could not be saved from its original: `import` encrypted nothing. | It is encrypted again. |
| Of two deposits under one name, the loser's was in no index, and its second `place` exited with 0. | `place` fails until an import has joined the two. |
| A withdrawn file came back under another name. | It is refused, also after the group has a new key. |
| A takedown left the file's public or private twin. | It takes both. |
| After a takedown, members saw the name, and their `restore` failed. | The file is left out. |
| `import --no-submit` in a folder that was behind encrypted for a member who had been removed. `place` uploaded that with no warning. | The import is refused unless a quorum says that the folder has every change. |

## Deposits, fixity and alerts

Of 48 lists and bags, the eight sound ones were imported, and each of the others was refused whole. A sound bag with bytes that were once dropped is stored without that file. The command says so, but exits with 0.

`archive fixity` gave the right three checksums, also for private files and after recovery. It failed a copy with one flipped bit, counted its repair, and gave a margin of −1 with too few holders.

The service's webhook rang for a loss and for a drop. But an ordinary ingest with a second depositor raised three false alarms:

- the webhook said that verdicts were late, though each came within 80 ms;
- the alert for a theft rang after a killed `place`;
- `archive status` exited with 1 just after the depositor had signed.

After the fixes the same script rang none, in 129 calls of `archive status`.

## Not tried

Buckets and stock servers, Windows, power cuts, a new founding with groups, and a takedown in a mesh of more than ten daemons.
