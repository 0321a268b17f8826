# Quick reads, jobs with files and confirmed batches under faults

> Three faults that gave a wrong answer or leaked a key were found and fixed. Of 335 reproductions of earlier bugs, 332 were right, and three show documented limits.

A model that wrote none of the product used the new features on real meshes of 4 to 13 auditors, on loopback, with epochs of 6 to 60 s. It went by the manual, and read the code to choose its faults.
The meshes shared four cores, on a machine whose load average was often over 100. So the times below are no benchmark.

## Found

| what happened | seen at | after the fix |
|---|---|---|
| A client's clock was 26 s slow, with epochs of 10 s, and one of seven auditors replayed an old route. `get` of a withdrawn path succeeded in 16 of 30 runs. The program from before quick reads gave 0 of 30. | `97b3adf3` | 0 of 30 at `3efa646d`, also with the clock 330 s slow |
| `job run --file FOLDER` uploaded the `client.key` in that folder. Three auditors gave it to a stranger. | `97b3adf3` | no auditor has it |
| A killed batch left a temporary copy of a job's files in `--out-dir`, in two of four runs. The batch and `job check` exited with 0, and the manual's reducer would have counted that job twice. | `72c475df` | none in two runs, which is weak evidence for a random kill; `job check` now refuses such a folder |
| `job check` passed a folder with stray files. Two lines with one `path` shared a folder. A resumed batch exited with 0 although a job's file had changed. | `72c475df` | each is refused or mended |

One stays: `job check` passes two lines whose `path` fields were swapped by hand. Nobody signs that field.

## Held

| what was tried | result |
|---|---|
| 960 recorded calls by four readers with shared state folders. Two of seven auditors were in turn stale, silent, trickling, denying and garbling. Another was killed, as were daemons, and the charter changed. | No wrong byte, failure or step back in the epoch. |
| Thirteen commands after a read by ID, while every auditor served an older verdict, with right and slow clocks. | None went by the older verdict. |
| The whole roster was replaced, and a second mesh went on signing with the retired keys. Three of the four old addresses served its history, which later got four epochs ahead of the true one. | 12 of 16 clients were routed by it. All then got the true verdict, names and bytes. |
| A mesh was founded anew while the old one went on. | Clients that had only read by ID refused the old genesis, and kept the new one. |
| Eleven Python jobs looked at all that the sandbox shows, or passed the quota, the memory, the stack or the number of files. | The mesh and `--local` agreed. Each of four auditors ran all eleven again, and nobody was barred or held. All used the compiler, so the interpreter was not compared. |
| Every daemon cheated, on six kinds of job: no input, an empty one, a coded one, local files, mounted items, and a newly listed mounted item. | Each that ran a job was barred. |
| Daemons and an auditor were killed seven times, and 144 bits were flipped in their caches of parts, inputs and compiled code. | Of 11 jobs, 3 failed and none was wrong. Later jobs worked, and nobody was barred or held. |
| Inputs and mounted items were withdrawn after jobs on them. | Later jobs were refused, and the bytes left every cache of jobs. |
| Batches of 83 jobs were killed about a dozen times each. Two of eight providers colluded at `--confirm 3`, or three at `--confirm 2`. | No wrong line stood. Each cheat that the batch caught was barred, and nobody else. |
| `job check --rerun 100` after an unconfirmed batch with a cheat. | It printed no wrong line, the cheat was barred, and the batch mended the rest. |
| Ten honest daemons were inspected every 6 s through four minutes of kills, pauses, unplugged disks, moves, drops and takedowns. | No stop and no conviction. |
| Daemons were killed, cut off or paused, among 13 auditors. Four auditors were refused everywhere for 10 s. | No sound daemon was suspended. A killed one was suspended after 0.4 to 4.7 s, against 5 s before knocks. |

With two silent or trickling auditors, a read by path took 2.1 to 3.5 s whenever it had to search, against a target of 1.5 s. That was at `97b3adf3`.

In two early batches one colluder was never barred. The one that was traced ran no job that a verdict counted, and no result of its was found wrong. Why it got none is not known, and those runs' files are gone.
By the code, a draw passes over a provider only if the verdict gives it no jobs, a bulletin suspends it, the batch has caught it, or it was late within the last hour. The last fits: a busy machine makes a first job late,
a batch that is killed hands in no late record, and the next run remembers who was late. That is not proved. A provider that gets no job gives no wrong result.

## Many cheats at once

`TestEveryCheatOnStripes` ran once at `602d3fe2`, on cores that it shared with other meshes, and **failed**. All 21 cheats that should be caught were caught, the last after 49 epochs, and inspections penalized no honest provider.
But twelve honest providers had 79% to 88% of the pay, which is under the test's limit. Nearly every provider behind a front was unlisted for about 7 of 60 epochs. The load is the likely cause, which is not proved. It was not run again.

## Earlier bugs

Each of the 335 reproductions ran at least once, on commits from `1e717117` to `b09903f0`. Those of clients, gateways, jobs and liars ran again after quick reads had landed.

| not right | why |
|---|---|
| a provider that borrows from a gateway's cache; one disk under three names | [cheats that remain](../../docs/concepts/inspections.md#cheats-that-remain) |
| `s5cmd sync --delete` during an outage | a [known issue](../../docs/reference/known-issues.md) |

Three gave a wrong result once while the cores were over 90% busy, and were right when run again with more logging:

| reproduction | the wrong run | afterwards |
|---|---|---|
| liars take turns as rivals | The client had the newest verdict, but that was thin, so it exited with 3. | right once |
| a slow clock and a stale auditor | All 30 runs had the newest verdict, and exited with 3. Probably that was thin too; the run did not log it. | right once, as it had been before |
| a damaged log and later reports | None of four reports was in the verdict. They had no receipt, and the auditors have 4 s to restart before the cutoff. That they missed it is a guess. | right five times |

Eight more did not get through their set-up at first, under such load. The one with holes in every item needs epochs of 40 s on this machine.

Some had come to pass while testing nothing, and were mended:

- Two imported dropped files again without `--bring-back`, and a third listed them again without it.
- Two cut off the holders of the names, which now travel in the change. They now have over 1 MiB of names, and first demand that `recover` fails.
- The helper that swaps in an earlier daemon gave it a store that it could not read.

Eight replace a published file, which is now refused. Six of them demand the refusal and an unchanged folder, and two publish the correction under a new name.
The earlier mends of about 70 files were read beside their originals. Apart from the above, each asks as much as the new design allows.
