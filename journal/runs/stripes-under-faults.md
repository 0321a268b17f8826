# Stripes under faults

> A mesh of 100 daemons on shaped lines went from copies to stripes while every party was killed. No byte was wrong or lost. That held with the real wait for audits too. A takedown and conversion were late, and smaller meshes found five more faults; all are fixed.

The runs were written from the manual and the study's invariants, by somebody who wrote none of the code.

## The large run

Four auditors, 100 daemons, the service, a worker and a gateway with no cache ran as processes on four cores of a busy machine. Epochs took 10 s.
Each daemon stood behind a line of `internal/lab/homeline`: seven in ten on cable, two on DSL and one on fibre. The archive had 315 files of 0 bytes to 20 MiB, 114 MiB in all, with four copies each. The originals were deleted.

**One thing was patched.** A copy counted as audited after 4 epochs of 28 runs, in place of 18 epochs of 300. The real rule takes 5.4 million challenges for each round of releases, which four cores cannot make in the time.
`--patience` was 7 epochs, `--keep` 2, and `--inspect-every` 8.

| step | what happened |
|---|---|
| convert | Six folders went to 32-of-80, and the rest to 8-of-24. `place` was killed at its start, after a stripe's note, after its first shard, half and all of them, and after signing. It was then run again. |
| drop | 40 files were dropped, four of them by ID. |
| churn | 18 daemons died for good, three were wiped, three had a bit flipped in each large file, and 20 joined. |
| dark | 30 more were off for four epochs. |
| calm | The faults ended. All folders were restored, the archive's folder was recovered from the phrase, and the first two were restored again. |

Until the calm, a daemon was killed about every 3 s, and the service every 20 s, mostly as it signed or uploaded. The worker was killed while it worked. A depositor placed a new folder every 50 s, was killed in each, and deleted its files once `place` exited with 0.
Four clients read ranges through the gateway, ran `get` and ran jobs throughout, half of the reads from a few hot files. Every answer was compared with the original. Every 3 s a checker decoded the exported catalog, and looked on the disks for what it listed.

| promise | checks at `82875400` | at `273d6090` | broken |
|---|---|---|---|
| no wrong byte or job result | 4,582 | 4,361 | |
| a read or job succeeds while enough holders are up | 4,582 | 4,360 | 4 jobs in the second |
| every placed file is on the listed disks | 233 | 247 | |
| a new stripe is listed with all its shards stored | 52 | 47 | |
| no provider has two shards of a stripe | 6,066 | 6,380 | |
| copies and old stripes go only for a stripe that is old enough, and lists enough shards | 992 | 964 | |
| `place` finishes after a crash | 21 | 21 | |
| stripes at the threshold are rebuilt | 1 | 1 | |
| a dark spell starts no rebuild | 408 | 432 | |
| converted copies are released within 24 epochs | 1 | 1 | in the first |
| within 26 calm epochs, no listed shard has bytes that were taken down | 1 | 1 | in the second |
| all that is unlisted is pruned | 1 | 1 | |
| `recover` finds every layout, and `restore` gives every byte | 13 | 13 | |
| no honest provider is convicted | 1 | 1 | |

Each run killed `place` 22 times, the service 30 times, the worker twice and a daemon about 180 times. They retired 38 and 34 stripes. Three checks broke:

- **A takedown waited,** which has been fixed since. Two stripes with such bytes were still listed about 50 epochs after the drop. An old stripe went only when the best layouts of all its items were settled at once.
  Those lay in two later stripes, and each joining of short stripes made a new best one that had yet to settle. That cause is read from the catalog and the code.
- Eleven files kept their copies until the calm. Pauses of some seconds left a fifth to a third of the providers unverified in these short epochs, so a stripe seldom had 64 verified shards.
- Two verdicts failed all 100 providers for silence, and four jobs found no runner. Two other meshes shared the cores then, and one process carries all the lines. The cause is not proved.

The median read from stripes took 0.07 s through the gateway. About 3% of the small ones took 2 to 13 s, as did 2% of those from copies. That fits the inspections' pauses, which were far more frequent than in a real mesh.

An earlier run, with epochs of 8 s, shared its cores with three other meshes. For 14 epochs all 100 providers then answered too late, and were failed. `place`, `drop` and jobs failed meanwhile, and releasing and pruning missed the run's deadlines.
All 2,503 reads were right, and nothing was lost. Its check of takedowns was empty, by a mistake in the script.

**After the fixes,** the patched run was repeated once at `602d3fe2`, with the same script, deadlines and seeds, and with the packer that encodes files as it reads them. **No check broke,** the takedown's included.
All 3,860 reads and jobs were right. It killed `place` 20 times, the service 25 times, the worker twice and a daemon 142 times, and retired 35 stripes.

## With the real wait

The large run was repeated at `91b005db` with **no patch**: 300 runs in ten slots, so 18 epochs of audits. A challenge cost about 0.37 ms of processor time at both ends together, so four cores needed epochs of 50 s. The run took 82 epochs, or 69 minutes.
The steps and deadlines, counted in epochs, were those above, with 34 epochs for the release of copies. Auditors were killed too. The kernel limited each daemon's uplink to 5, 20 or 1,000 Mbit/s, and **added no delay**. Clients asked half as often, and the checker looked every 8 s.

| promise | checks | broken |
|---|---|---|
| no wrong byte or job result | 17,159 | |
| a read or job succeeds while enough holders are up | 17,159 | |
| every placed file is on the listed disks | 447 | |
| a new stripe is listed with all its shards stored | 39 | |
| no provider has two shards of a stripe | 12,558 | |
| copies and old stripes go only for a stripe that is 18 epochs old, and lists enough shards | 299 | |
| `place` finishes after a crash | 22 | |
| stripes at the threshold are rebuilt; a dark spell starts no rebuild | 1; 726 | |
| converted copies are released within 34 epochs | 1 | **yes** |
| they are released once the faults have ended | 1 | |
| within 36 calm epochs, no listed shard has bytes that were taken down | 1 | |
| all that is unlisted is pruned; each listed file has its ID | 1; 1,303 | |
| `recover` finds every layout, and `restore` gives every byte | 14 | |
| no honest provider is convicted | 1 | |

It killed `place` 23 times, the service 26 times, a daemon 215 times, an auditor seven times and the worker once. It listed 39 stripes, retired seven, and gave 263 shards a new holder.

**No copy had been released after 34 epochs.** Other meshes shared the cores, and four verdicts in that time verified almost nobody. Audits are counted only from 18, 36, 72 or 144 epochs back, so one such epoch makes the wait 36. The [next run](#the-real-wait-again) broke the same deadline with no such verdict.
The first copies went in epochs 39 to 43. The churn then replaced shards, and the rest went in epochs 69 to 76. So three quarters of the reads began while the file still had its copies.

The median read through the gateway took 0.03 s. Of those reads 1.3% took 2 to 16 s, from copies and stripes alike.

## The real wait again

Another tester repeated that run at `dcae3c9b`, which has the new packer and the split copier and auditor. The script was lost, so it was written again from this entry, with the same deadlines and no patch.
It took 99 epochs of 50 s, on five cores that it kept 60 to 97% busy, while the machine's load was 38 to 916. The files had 96 MiB. Each daemon had its own network namespace, with 5, 20 or 1,000 Mbit/s up and 16, 200 or 1,000 down, and **no added delay**.

The checker looked at each new change, and every 8 s. It hashed the listed copies and shards on the disks. For each release it counted the holders' passed epochs itself, from the verdicts' rows.

| promise | checks | broken |
|---|---|---|
| no wrong byte or job result; each read or job succeeds | 16,441 | |
| every listed copy and shard is whole on its disk, unless the script destroyed it | 598 | |
| each placed file survives three more losses, or after the churn can be read | 598 | |
| a new stripe is listed with all its shards stored | 31 | |
| no provider has two shards of a stripe | 849 | |
| a file's copies or old layout go only for a stripe with 18 passed epochs, and enough verified shards | 588 | |
| `place` finishes after a crash | 20 | |
| stripes at the threshold are rebuilt; a dark spell starts no rebuild | 1; 196 | |
| converted copies are released within 34 epochs | 1 | **yes: they took 39** |
| within 36 calm epochs, no listed shard has bytes that were taken down | 1 | no, but it took 35 |
| `recover` finds every layout, and `restore` gives every byte | 1; 66 | |
| no honest provider is convicted or stopped | 8,432 | |

It killed `place` 20 times, at least three times at each of the six steps. It killed the service 29 times, 24 of them as it read, wrote or signed; a daemon 189 times, 15 of them as it pruned; an auditor seven times; and the worker once.
Of the reads, 9,644 began when the file had no whole copy. The median through the gateway took 0.03 s. About 2.5% took 2 to 36 s, from copies and stripes alike.

All the released copies were pruned. Eight stripes were retired in epochs 92 and 93, and the run ended before their keep time did, so **it did not show their shards being pruned.** Nothing was retired while parties were being killed, either.
To free the cores, the tester killed all four auditors during the last 22 restores. The 72 reads and jobs that then failed are left out above.

**Why conversion was late.** No verdict of the wait was thin, so that earlier guess was at most part of the cause. In each epoch about seven of the 100 providers passed unverified, and at most 42.
Only two of those 241 rows were of a daemon that had been killed. An inspection's pause lasts 20 s, which is four slots here, and a paused read counts as not asked.
In nine epochs of the next run a probe looked for pauses. All 54 unverified rows were of holders of something paused, as were 79% of all rows. In one epoch, all 14 were among 33 such holders. No run left the inspections out.
Passed epochs were counted only from 18 or 36 epochs back, and a stripe needs 72 of its 80 holders. These are the most providers that had 18 passes within one window, up to epoch 31:

| epochs in the window | 18 | 20 | 22 | 24 |
|---|---|---|---|---|
| of 100 providers | 41 | 73 | 99 | 100 |

So the archive [now looks 24 epochs back too](../bugs/archive/one-missed-epoch-doubled-the-wait.md).

**With that fix,** a shorter form ran at `1297426c`, and **the copies went in epochs 27 and 28,** within the deadline. Its first five verdicts were thin, since the long run was ending on the same cores.
It converted before the first epoch, and had the same kills: `place` 13 times, the service 11, a daemon 81 and an auditor three times. It ended after the release, with 30 daemons killed, all folders restored, and the archive's folder recovered. So it had no pruning, drop, churn or rebuilding.
No check broke, and 4,746 reads and jobs were right. Three more had waited for 10 to 13 s when the script ended them; why is not known.

## A stolen key, false layouts and a large catalog

These had 6 to 14 daemons on loopback. The first three rows had the patch, except where they say otherwise.

| run | result |
|---|---|
| A second operator's key was stolen while the service ran and a client read. The thief deleted layouts, stripes, shards and holders, listed false ones, dropped files, and converted a folder. `undo` was killed four times, with a daemon and an auditor down. | In three runs every file was back, and still there after the daemons' keep time. No read gave a wrong byte. One run had no patch, and the service had by then released copies and retired a stripe for the thief's. |
| A thief listed a false layout for a file in each of 24 deposits: before `import`, or before or after a killed `place`. The originals were deleted once `place` exited with 0. | All 73 files were read, in both of two runs. |
| A catalog of over 205,000 items, so that `place` and the service used their caches. Four holders died, one was wiped, and one stripe was lost. | `place` stored that stripe's files again, and it and the service made up the whole copies. The 47 files that were sampled were right. |
| Large files were changed or cut short while `place` encoded them. | It named the file in seven tries, and had stored it whole in the eighth. |

They found one fault. After an undo, the thief's false holders took the homes of the true ones, so a whole stripe counted four of its eight shards. With that fixed, the unpatched run ended with all eight.

## Smaller meshes

These had 8 to 40 daemons, no shaped lines, and the same patch.

| fault found | now |
|---|---|
| `place` exited with 0 for a file whose stripe was lost, though the file was on disk. Whole copies were uploaded again in that case. | It gets a new stripe, or is named. That held also for wiped holders, holders that return, and one stripe of three. |
| A depositor that signed once an epoch kept the service on standby, so nothing was rebuilt in 20 epochs. | The stripe has all its shards again. |
| A stripe with one flipped bit in each shard had none served, and was left for 72 epochs with no line in the log. | It is rebuilt from the sound rows. |
| `--patience` of 3 or less was ignored for stripes. | It was fixed before it was reported, and not run again. |

A file in a folder with the code `none` also lost its copies to a coded twin, and one depositor made whole copies of another's files. Both were changed; only the second was run again.

These held at the first try:

- conversion and pruning; takedowns by `drop --now` and by the service, checked by searching the listed shards for the bytes; 14 rounds of dropping and bringing back;
- `undo` after a thief dropped, trimmed or released by force; two depositors at once; `recover`; founding anew; older snapshots; a mirror;
- reads with N−K holders frozen or dead, and a clear error with one more; ranges, rclone and jobs; empty, tiny and multi-stripe files; a `get` that was killed and went on;
- 30% dark for 24 epochs with the default patience, which started no rebuild and no release;
- holders behind two relays, one of which died; convictions and a pardon; moving, leaving and a lower capacity; three daemons of one owner as one home;
- an archive of `581b1067`, upgraded with three daemons left behind and then converted, of which an old client gave an error;
- full disks at daemons and at the archive; files that changed between `import` and `place`.

With no patch, eight daemons and no inspections, copies were released 21 epochs after the conversion, and then pruned. With inspections they had not been after 38, when the run ended.
Audits are counted from 18, 36 or 72 epochs back, so a holder that misses one epoch counts only after 36.

| once each, with 40 daemons on loopback and 32-of-40 | peak memory | time |
|---|---|---|
| `place` of one file of 900 MB | 182 MiB | 4.8 s |
| `get` of it, with eight holders dead | 181 MiB | 2.4 s |
| `import` and `place` of 20,000 files of up to 9 kB | 197 MiB | 3.5 s |

## Not tried

Full stripes of 8 GiB, 160 homes or more, power cuts, lying workers, and Windows.
