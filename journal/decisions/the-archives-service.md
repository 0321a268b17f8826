# One service runs the archive

**Problem.** `repair --follow` sent every repaired byte through the archive's machine, acted only on verdicts, and read the whole catalog at least twice for each. A second machine was refused as out of date.

## Copies between providers

The archive assigns, and polls the target. A task gives up its share of the archive's line while it waits, so up to 1,024 fetches run beside 8 uploads.
On real processes, with the service behind a line of 1 Mbit/s, 4 of 12 providers were killed two at a time. 151 MB were repaired, and the archive exchanged 67 kB with providers (0.04%) and 507 kB with auditors. Uploading would have taken 40 minutes (calculated).

- **Listing a copy before it is fetched,** with a time for copying, would need no polls. But a stalled target would be noticed only after 24 epochs. Not built.
- **Proof for a release.** Reading the other copies whole costs four times the repair, on the archive's line. So repair reads at most 32 MiB an hour, and otherwise waits 7 days for audits. A lost copy that stays listed costs nothing. [proof-by-audits.md](proof-by-audits.md) supersedes the 7 days.
- **Overlooked at first:** only targets were limited. With one holder and 40 targets, 160 fetches would share one home line, and all would count as stalled (calculated). A holder now serves eight at once.

## Work that follows what changed

The census subtracts what the touched items counted by the old version and verdict, and adds what they count now. So it needs no memory for each item. `BenchmarkCensus`, 12 million items, 40,000 providers, one run on a busy machine:

| | time |
|---|---|
| a scan before, which judged each copy with three map lookups | 20 s, while the machine was busier still |
| a scan that judges each provider once | 1.9 s |
| an update after 300 providers changed (222,000 items) | 1.0 s |
| after 10 changed (18,000 items) | 82 ms |
| after nothing changed | 1.4 ms |

A looked-up item costs about 30 scanned ones. With sleepers, several percent of providers change in each hour, so a verdict will usually still cause one scan. The gain is for bulletins, every 10 seconds.

No verdict shows that an item could lie better, so upkeep looks at the holdings of random providers: as many copies in each round as a 168th of the items.

## Two services

- **A lease in the catalog** would need changes of its own, and two services could still sign it at once. Not built.
- **Chosen:** a service that finds another folder's changes catches up and stands by. This only saves work. Safety rests on what was there: the mesh adopts one chain, and each release is decided at signing on the chain that has it.
- A service starts no round unless a quorum confirms its folder, so one from a backup starts no rival chain while it is cut off.
- Catching up hides the refusal that used to reveal a stolen key. The alert `AnotherFolderSigns` takes its place.

## Trimming and filling

Trimming every extra copy doubles the repair traffic ([choosing-the-defaults.md](choosing-the-defaults.md)), so it happens only where room is short.
The first version judged room once for each pass. On real processes, a nearly full volunteer that came back lost all its 21 copies. Trimming now counts the room that it frees, and stops.
Newcomers are filled with extra copies, and not by moves. That needs no release and no record, and each extra copy saves a later repair.

## Patience is no standing order

At first the service and `repair` took the stored patience if they were given none. An end-to-end test ran `repair --patience 1000` once, and later repairs did nothing. Only `place` and `move` inherit it now, as before.
