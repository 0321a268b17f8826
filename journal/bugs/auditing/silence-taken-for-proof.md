# Restored or emptied auditors signed final epochs again

**Found by** tests on real processes, by a model. This supersedes [empty founders](../auditors/empty-founders.md), [founders from a backup](../auditors/founders-from-a-backup.md), and the probation in [clocks erase history](../auditors/clocks-erase-history.md).

## The problem

A quorum of an old roster came back with old or empty folders, and certified second roots, which a new client accepted. They could be under `f` of the roster in office. It showed in three ways:

| how | why |
|---|---|
| They reached nobody with a later verdict. | The search ended after a set time, and silence was taken for proof. |
| Their backups were two verdicts old, and `--bootstrap` answered. | A recent verdict skipped the search. So did a slow clock. |
| They were shown a head that was only two ahead. | It was ignored on purpose, so that a liar who keeps a table back could not stop a restart. |

Two earlier fixes had each refined the guess. But a restored quorum that hears only itself has the very inputs of a mesh that restarts, so only a fact from outside the backup can tell them apart.

## The design

[Restarts and backups](../../../docs/internals/exchange.md#restarts-and-backups) has the rules. The decisions are pure code in `agree/replica` and `agree/vouch`, which the simulation runs. The daemon only asks servers and checks a signature.
The timed search, `hearHistory` and `settledClock` are deleted.

| choice | other options, and why not |
|---|---|
| A certificate removes the seat: the epoch's pool and agreement are dropped. | A flag that each signing step checks would need a check in acknowledging, sealing, amending, voting and signing. With no pool there is nothing to forget. |
| Signers compute a withheld table again from their logs. | Letting auditors agree again and only hold back the root signature would also defeat the liar. But a restored quorum would then acknowledge batches for a final epoch, against promise 2. |
| The certificate is saved, and is dropped if a fetched verdict no longer names its signers. | Kept for good, one head that retired keys signed for a far epoch would stop an auditor that had started empty. |
| An auditor does not answer the start-up question until it has searched. | Otherwise two restored auditors without `--bootstrap` could recover on the answer of a third, whose mirror was still answering. |
| Vouching has two new kinds of message, sent only after 0.6 s of doubt. | A field in `Answer` would make the last release refuse every answer during an upgrade. |
| An empty folder needs no word before the first cutoff. | Always asking for it would break `submit` without a key, and every mesh that starts on time, to guard against clocks from before the founding. That is the limit that remains anyway. |
| The folder notes that the founding word is still due. | A note that it was given would be missing from folders of earlier releases, and from recovered ones, so each would give it once more. |
| Unattended, the archive goes by claims, and for a person by proofs. | Every seat must answer for the first, so a liar can block it by silence anyway. A person's word must not be blocked by one. |
| The word carries the archive's time. | Without it, `repair --follow` would release auditors whose clocks are a month ahead. It also keeps a word from being used after a snapshot of memory is resumed. |
| A peer vouches with its clock, and bears ours out only that far. | If a voucher made any clock believed, clocks that step ahead one after another would vouch for each other. If clocks had to agree, one wrong clock would count as down. |

These were weighed by argument. Only the chosen ones were built.

**Wrong guesses.** At first a start counted as safe only once a quorum had answered. A new mesh that was split during its first epoch then needed the word, which three old tests showed. No verdict can exist before the next cutoff, so a search that ends by then is enough.
Such an auditor does not vouch for others, or two restored ones with slow clocks could release a third.
And at first the archive acted only if more than `f` waited. Two auditors that had restarted in time and a third that came late would then have waited for each other for good.

## What each part gains by itself

Each is removed alone as a planted bug, and each is caught:

| removed | what fails |
|---|---|
| waiting after silence | the simulation: a second decision or root |
| taking a head as proof | the same |
| every seat must answer the archive | the same |
| the search before recovery | `TestNothingIsSignedUntilEveryServerHasBeenAsked` |
| computing a withheld table | the simulation: verdicts stop |

`model/restore.pml` finds the same for six broken rules. It takes closing an epoch as one step, and does not model clocks.

## Cost

- After an outage of over two epochs with too few survivors, the mesh waits for the archive's key.
- Each start sends a request to every server, and then to 16 of them, with pauses from 0.5 s to a minute, until the next verdict. By calculation, 300 auditors that start together make 90,000 requests once, and 4,800 in each later round. With running peers, a hung server delays the start by 0.6 s. If the whole mesh restarts, it is about 10 s.
- If all clocks jump far ahead, verdicts stop until they are put right. They used to go on by the old time for up to an epoch, and then believe the jump. Going on by the old time is what lets a restored quorum with slow clocks sign after they are corrected.

## What remains

- A restored quorum whose verdict is recent by its own clocks, and that reaches nobody who knows better, signs again. Closing that takes the word at every restart of the whole mesh.
- If every auditor that the archive knows is restored, and none reaches a later head, `submit` gives a wrong word. A `repair --follow` that has seen a later verdict does not.
- A copy of the archive's folder from between `found` and the first delivery gives the founding word to a quorum of emptied founders.
- Clocks that are under three epochs ahead end those epochs early.
- Founders with empty folders, no catalog and no `--bootstrap` know no address to ask. They sign nothing.
- Two faults of clocks in auditing have another cause, and stay in the known issues: batches that a fast clock ran, and those that clocks void by falling back. Auditing only while peers bear the clock out would end both. It was not tried, since an auditor that is cut off would then stop reading.
