# One planner, and one test for every release

**Problem.** Seven known issues and three later finds were about giving up copies. Testers, which were models, showed these on the real programs:

- A long `move` released only copies for ones at a provider that verdicts had failed meanwhile. It read the verdict once a pass.
- After one wrong inventory row, `release` gave up an only copy. A listed copy counted though nobody had read it.
- `place` beside `repair` left 47 to 53 of 180 files with a copy too many.

**Causes.** The wanted number of copies was stored nowhere, so `superseded.json` had to remember which copies were half moved. `Release`, the copier's merge and the release of
superseded copies each had their own test, and the merge's was none at all.

**Design.** `health` gives each copy one state. `plan.Item` turns states and one stored number into what to add and what may go. A task only gathers facts: uploads and whole reads.
Under the lock, `merge` asks for the newest verdict and plans the item again. So a late verdict is no longer a mode. It only makes no copy good.

| choice | options | why |
|---|---|---|
| What proves a copy | audits alone; always a whole read; a read unless the provider is established and the copy old or just uploaded | Audits alone was the bug. Always reading adds N reads to each repair's one read and one upload (calculated: 2.5 times the bytes at N = 3). |
| How old a copy is | a date in the catalog; the changes since the verdict of 7 days ago | A date changes a signed format. The changes are on disk already. Any edit of an item makes all its copies young, which costs only reads. |
| `place --copies 1` in an archive of 3 | refuse; lower the number; make one copy and keep 3 | Scripts do this, and expect 0. Lowering in silence lets data decay, so that takes `--fewer`. |
| A folder with no number | always ask; the highest count; the usual count | Asking stops every upgraded `repair --follow`. The highest makes 16 trial copies raise a whole archive. It takes the usual count, and asks if some items would lose by it. |
| A surplus from overlapping commands | trim it later; do not list it | Trimming would also take a returned provider's copies. The second upload is wasted either way. |

**Wrong guesses.** At first `move` to a new provider exited with 1 and asked for a second run, since no verdict had verified the target. Three of the project's end-to-end runs did just that, so users would too.
`move` now waits. At first it did not wait by a late verdict, and two more scripts failed: they moved in the seconds between a cutoff and its verdict.

**Checks.** A seeded test runs 60 random sequences of 8 commands on real daemons, while verdicts change and copies rot. 200 sequences also passed. Each part of the test for a release was then taken out by itself:

| without | sequences of 60 that fail |
|---|---|
| the newest verdict at signing | 1 |
| whole reads | 2 |
| the need for a verified holder | 32 |

The first two also have tests of their own. Afterwards the three finds gave 0 of 31 only copies released, a refused `release`, and 0 of 180 files with a surplus.

**Cost.** Processor time of `place --dry-run` on 300,000 items and 200 providers, three runs each, alternately, on a busy machine:

| | before | after |
|---|---|---|
| nothing to do | 0.11 to 0.15 s | 0.56 to 0.58 s |
| one more copy of each | 1.8 to 2.1 s | 2.5 to 3.1 s |

A look at 12 million items thus takes about 23 s (calculated). It now also judges each item's spread.

**Left open.** The number applies to every item. A folder from a backup has the backup's number. Taking back an assignment that is not yet due needs no proof, as before.
