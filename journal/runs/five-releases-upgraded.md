# Five releases through the upgrade

> A mesh of each release taken through the changelog's steps under load, and the guides followed from a fresh clone: nothing lost, and four faults found.

## The question

Does everything that an earlier release stored come back after `archive upgrade`, on real programs, for somebody who has only the manual? The tester wrote none of the code. Its script is not in the repository; `e2e/upgrade` is the test that stays.

## The mesh

Each release founded a test mesh with four auditors and epochs of 10 s. It had five daemons on folders, one on a SeaweedFS bucket, a stock nginx and a public bucket.
The fourth and fifth also had two relays, a daemon and a volunteer behind them, a reception and a gateway. One daemon was never upgraded.

The old program imported three folders, with links, odd names, changed and deleted files, a drop and three inventories. Most files had two copies, and one folder four.
Two auditors were paused in one epoch under the old program, and in the last epoch of the old rules, so that all pay was held. One provider then failed the first epoch of rules 7.
Reads by ID, reads by path and jobs ran from before the first step until the last restore, and each answer was checked.

## Results on `1297426c`

One run each, two at a time on two cores. The machine's load average was 220 to 370.

| from | checks passed | verdicts that recompute in Go and check in TypeScript | reads by ID | by path | jobs | wrong or failed |
|---|---|---|---|---|---|---|
| `55149a8` | 73 of 73 | 25 | 368 | | 60 | 0 |
| `928f8b1` | 76 of 76 | 24 | 396 | | 58 | 0 |
| `840c2e0`, with 15,000 more names | 78 of 78 | 26 | 419 | | 61 | 0 |
| `1cde446b` | 113 of 113 | 30 | 473 | 1,126 | 74 | 0 |
| `581b1067` | 107 of 107 | 31 | 508 | 1,187 | 79 | 0 |

- **Files.** All 41 versions and 12 inventoried items read back. Each folder restored from the converted archive, from an old backup, and from the phrase and genesis alone. The first three releases record no deletions, so deleted names came back, which their own programs also listed.
- **Snapshots and paths.** In the last two, all 13 snapshots kept their numbers and times, and each one of an import restored. Three named the one dropped file and exited with 1, as before. All 34 published paths kept their bytes, and unpublished ones stayed away.
- **Copies.** The switch changed no file's holders. New files got two copies, or four in the folder that had its own number. The first three releases stored no number: from the first and third, the service stopped and asked for it once.
- **Pay.** `rewards` for the old epochs was the same text as from the old program. Pay that was held at the switch went in full to the three passing providers that were checked, and none to the one that failed. The first release holds no pay.
- **The old daemon** passed in every verdict after the switch, was paid, and lost no file.
- **Large names.** The third release's `upgrade` exited with 3, and `place` finished it.

Job clients of the first three releases were upgraded first. The changelog asks that only of the first two, but the third's sends records too far ahead in an epoch of five slots, which these meshes had. Two of its jobs failed so in an earlier run, and none with ten slots.

### Pruning

In those runs the old `provider prune` shared a state folder with the new program, so its refusal proved little. Smaller meshes gave it a folder of its own, and an empty one.
In each, it first deleted a released copy, as a control. A second released copy was listed again with the switch.

For all five releases, every `prune` after the switch exited with 1 and deleted nothing. For the first three, the tries began two verdicts after the command.
A first attempt with those three tested nothing, since `upgrade` rightly refused for lack of room. For the fourth, a dry run did not list the second copy beforehand, so its check is the weakest.

The daemon's own pruning waits a week, so it was not seen either way.

## What was found

| on `dcae3c9b` | now |
|---|---|
| Neither the steps nor the command knew of the reception. An old one refused the service and every new invitation. | [Fixed](../bugs/archive/upgrade-reception-and-alarm.md), and seen right. |
| The service's first change after the upgrade rang the alarm for a theft. | The same. |
| A daemon on a plain-HTTP bucket of `rclone serve s3` could not store the empty file. | Fixed, and seen right. |
| A file that the second release had dropped was imported again, since that release records no drops. | Not fixed. The changelog says to take it out first, and the last run did. |

Earlier runs had up to three meshes and the guides on the two cores. SeaweedFS then answered late, so its two providers failed some epochs and got repairs. One read failed, from the first release's client, while its only passing holder restarted.
Other failed checks were the script's own mistakes. No run lost a file or gave a wrong byte.

## The guides

From a fresh clone of `1297426c` the demo ended with 0 after 37 s. A script then ran the small mesh's six steps, and about 125 commands from the pages on the archive, providers, auditors, clients, the gateway, jobs, the service, keys and recovery.
Each did what its page says, and one `status` gave 3 for a thin verdict. The script ran out of time in the last steps of starting again; those passed on `6f29fb42`.
On `6f29fb42` the two worked examples of jobs also ran in the demo. The steps for systemd, Windows and port mapping, and `make python-runtime`, were not run.

Three sentences were corrected: a new depositor must move its key into the folder, a local Python job needs the genesis or `--python`, and the service also listens for `--page`.

## The seeded test of depositors

`internal/archive/files/model_test.go` has it, with six seeds for small packs and six for large. Counted once, they made 298 restores, 29 crashes and 17 lost packs.
Three faults were planted in `restore`, and each failed it: giving the newest snapshot, and saying nothing of a dropped file or of a lost pack.

It has three weak spots. Only 6 restores met a lost pack. Once one names a pack, any missing file is excused. And a file with no holder is excused by the archive's own catalog, in 113 restores, so a wrong release of copies would pass here.
