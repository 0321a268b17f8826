# Samples and age let a release leave only rotten copies

**Found** by independent tests of the life of a copy, by a model, on real processes. Three of the four forms were in the docs as limits.

| form | what happened |
|---|---|
| A leaver had the only sound copy of three. | After 12 epochs of audits it was told to delete its store. |
| Two `release` commands overlapped. | Each counted two audited copies. The later one left a single copy, rotten and unread. |
| A copy had been listed for 7 days. | It counted even as the only one, unread. Only a package test shows this. |
| An assigned copy had arrived, and the other holder was dead. | `release` took the assignment back with no test. |

**Cause.** Audits, age and whole reads all went into one list of proved copies. The rule that audits never prove an only copy was applied while the list was made, and not at signing.

**Fix.** A copy carries three facts: the archive has read it, it has been audited, and its daemon has just verified it. `plan.Covered` judges them at signing.
The wanted number must be read or audited, as before. One must also be verified whole, and an only copy by the archive itself.
The proofs by age and by a fresh upload are deleted, and so is the exception for assignments.

| option | result |
|---|---|
| The archive reads every copy that stays. | With two copies and 5% of providers leaving a month, that is at least 200 TB a month at full scale (calculated). |
| Daemons' words replace audits. | A target that stores nothing and says "done" would count at once, which is weaker than before. |
| Only one daemon verifies. | The last copy is safe, but rotten ones still count towards the number. |
| Audits stay, and each needed daemon verifies its copy on a fetch order. | Chosen. The order also mends rot from the copy that is about to go. |

If the archive has read the copies itself, one daemon still gets an order, because that keeps a prune from deleting its copy.

**Two more holes** turned up while fixing. A cache in front of a holder could answer the archive's read, which now goes past caches.
And a download takes the right bytes from a file that has grown, which auditors then mark lost; the seeded test of commands and verdicts caught that. A short ordinary read did not show it either, so the whole read now ends with a challenge.

**An independent test of this fix,** by a model, found three more:

- `restore` met rot in a copy that a running `release` had read earlier, and the release still signed. Every read of the archive now leaves a note, and `release` challenges its copies again just before it signs.
- A holder whose line was dead cost a timeout for each item. Once one is silent, its copies count for nothing more in that command.
- The order made a daemon of 1cde446b copy each file that was hashed in place. Daemons now say that they verify in place, and only those are asked.

**Cost,** calculated. Each release makes the wanted number of daemons read the item from disk. With four copies and 5% leaving, that adds a fifth to the monthly scrub, and a few small requests for each copy.
The archive reads one copy for each release if one copy is wanted, or if no holder can verify its own. Daemons of 1cde446b count as such, and get no order that holds off a prune.
A mesh under rules 1 to 4 counts no audits, so `repair` releases only what it may read until the rules are raised. So does an item that needs a holder which fails over 43% of epochs. Taking back an item's only assignment needs `--force`.

**What is left.** A copy can rot unseen between its reading and the signing. A holder that fetches its answers from the leaver passes any read. While one copy is verified, a stock server's copy can count towards the number on samples alone, if `repair` has used up its allowance for reading.

**Tests.** `TestNoOrderOfOverlappingCommandsKillsRotAndOutagesUnlistsTheLastWholeCopy` failed on 1cde446b for 34 of its 80 seeds. The tests in `place/last_copy_test.go` show each form.
