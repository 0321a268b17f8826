# Changes that could stop the mesh

> A roster waits until a quorum of it is ready, and of two rival changes the adopted one wins.

Each of these was shown on running processes, with the real commands.

## A roster without a quorum

With 2 of 7 auditors down, removing two others left 3 running of 5. Only a quorum of the roster in force can change the roster, so the mesh stopped for good.

| option | |
|---|---|
| The archive's command refuses | Built too, but it sees one moment, and a change can be scheduled or delivered later. |
| The new roster signs the handover | It needs a second certificate in every verifier, and old clients could not follow it. |
| **A seal names a roster only while a quorum of it is ready** | No format changes. More than `f` seals must name a change, so an honest auditor has looked. |

Being connected was the first idea of "ready". It misses two kinds of the same fault: a connection is made with the old key, so it says nothing of a
new one, and either end may have dialed it, so it says nothing of a new address. So a new or altered record is probed: its status must list the key, and its peer address must accept a connection.

**A wrong guess:** that this was the whole fix. The mistaken change now waited, but undoing it with `archive add` stopped the mesh again. The two auditors came back under new IDs,
so each had two IDs in the two open epochs, and one connection. That was possible before too. The connection now serves both IDs.

**Another:** that an auditor need not probe its own record. With two of four given wrong addresses, each of the two counted itself, saw a quorum ready, and named the change.
That was harmless until the archive mended the mistake: a seal that names the later change covers the earlier, so the wrong roster was adopted and the mesh stopped.
It showed only under load, when the mending change reached one auditor an epoch before the others. An auditor now dials its own new address.

Liars can still look ready and then fall silent. They count towards the new roster's `f`.

## Two changes with one number

An archive folder restored from a backup signed a second change 5. Half the auditors had each. The agreement picked one, since a seal names a change by hash, and the other half could not compute the verdict.

Adopting only what a whole quorum names would have kept verdicts going, but with the catalog frozen until operators stepped in, and liars could block every change. So the adopted chain displaces the other. Two orders of events matter:

- Only a *decided* input set may displace. An auditor that gave up its change for a guess might be the only honest holder of the one that is then decided.
- The list of pending changes is refreshed after the verdict, and in a backlog the next seal comes first. It could have named a successor of the losing change, and so forked the adopted chain. A seal now names nothing until the list follows what was adopted.

The auditor that hung with the *winning* chain was computing a guess that named the losing change, and the machine allowed one computation at a time. A decision now supersedes a guess.

## History

A newcomer took its servers from the two open rosters. On catching up with the old roster's last verdict it dropped the only auditors that had its input set, and
filling in stopped at the first gap. History now has a pool of everyone who ever had a seat, and passes up to 8 gaps in a row. A roster of mostly newcomers is not ready until they have asked for all of it.

Filling in waited while an epoch was closing. A newcomer gets each verdict late, so with short epochs on a slow machine one was always closing, and the roster never became ready. Only seated auditors wait now.

## A backlog that left out reporters

An auditor shows its batches for an epoch only once it has the verdict two before. On a fast network a quorum worked off a backlog sooner than a slower auditor could, and its batches were in
no seal. A late seal now waits up to 0.6 s, or a twentieth of a short epoch, for connected peers that have not opened the epoch. Timely seals do not, or one liar could add that to every close.

## Disk

| after 300 changes to 300,000 items | before | after |
|---|---|---|
| a client's catalog | 1,029 MB | 54 MB |
| a new auditor's peak | not pruned while importing | 108 MB, where a running one peaked at 285 |

A client cannot know beforehand which versions a command will read. Passing a range through every caller was possible, but a wrong range would be an error for the user. Instead its store builds a pruned version again from the changes, so a wrong guess only costs time.

Lowering `--keep` freed nothing on a full disk, because pruning followed each publication, which needs space. It now also comes before the first write.
