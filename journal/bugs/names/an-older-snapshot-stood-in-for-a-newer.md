# An older snapshot stood in for a newer one

A tester found these on real processes, on the day that names became snapshots. Each passed without its trigger.

| what happened | cause | fix |
|---|---|---|
| A folder was unpublished. The head was then lost, and a backup gave it up with `drop`. The folder's names became public again, with exit code 0. | The new snapshot kept the backup's published names. That also held where the head was readable and only a pack was lost, and for the numbers of copies by folder. | A readable head gives both. Otherwise the backup's published names stay only if the catalog points at exactly those. Starting again had the same mistake, seen in a test, and now asks that the inventory has their items. |
| `recover` ran on a folder with a manifest, and the earlier release then imported and placed. `restore` gave an old version and left out a file, with exit code 0. | `recover` leaves a draft, and readers ignored a manifest once any head existed. | Readers first join a manifest that the snapshot lacks. A folder without one pays for one more look at its heads. |
| Two imports exited with 3, and the folder was lost. After `drop` of the head, every `place` failed on the first import's items. | Only the last head's change was searched for items that can never get a copy. | That change drops the marker of the head before, whose ID has its change's number. The search follows those. |
| An import got Ctrl-C while the service ran, and the service uploaded the files that it had read. The last release did not. | The service signed every draft. | It signs none while an interrupted import's is unsigned. Commands that a person types still do. |
| After that, a `drop` without `--recursive` was refused, and the service then uploaded 30 of 30 files. | Every edit signed the draft before it looked at its arguments. | After an interrupted import, `drop` first tries its edit without signing. |
| With only stock servers, the names' items stayed on the repair list, and `repair` exited with 1. | They are listed before they are uploaded, and only daemons take uploads. | The policy wants no copy of them while there is no daemon. |
| `files --json` and `ls --json` printed one path for two names that are not UTF-8. | The manifest had `path_bytes`, and the output that replaces it did not. | Both print it. |

## Options not taken

- Reading the published names from the catalog's pointer. The public head lacks the imported folder behind each name, so later drops could not take names out.
- Keeping a stock-only archive's names as an unsigned draft. That would also clear a second folder's repair list, which is still a known issue.
  But each edit would compare all names with an empty signed snapshot, and a backup could not tell that it is out of date. It was not built.

A refused `publish` or `unpublish` listed an interrupted import's files in the same way as `drop`. All three now share the trial edit.

So did an `import` of a path that does not exist, and a `place --folder` that was refused because of unread names. Both now check first. A refused `inventory` never did.
