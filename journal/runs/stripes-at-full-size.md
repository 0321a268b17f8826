# Stripes and inspections at full size

**Problem.** Both had met only small catalogs. We made up one of the design's size: 40,000 providers, 224,000 full stripes of 32-of-80, their 18 million shards, and 12 million items with layouts and no whole copies.
It has no data. All stripes have the same number of rows, which is the worst case for finding a shard's stripe by its size. Its changes take 2.7 GB, and a whole version 3.1 GB, against 0.9 GB with three whole copies.

    go test -tags e2e ./bench -v -timeout 1h -large -run 'StripedArchive|OnStripes'     # -stripes 22400 for a tenth
    go test ./internal/archive/inspector -v -run ManyProviders -providers 40000 -stripes 22400 -gaps 6

Each figure is **one run on four cores of a Xeon under a load of 100 to 450 from other work,** with all files in memory. So the table gives processor time, and wall time only where that differs much.
Verdicts are made up. *Before* is commit `00977701`, but for upkeep, which had the first change below. The figures for whole copies are from [earlier](../decisions/catalog-storage.md) [entries](../decisions/the-archives-service.md).

The *limit* is what merely reading the needed records took here: 3.3 s for all items and shards, 4.9 s for all layouts, and 5.2 s to read and hash all stripes. It is that of this format and reader, and not of the hardware.
Copying the 3 GB once, at an assumed 5 GB/s, would take 0.6 s. Each job runs on one machine, so there is no tail.

| | before | now | memory now, MB | limit | whole copies |
|---|---|---|---|---|---|
| **an auditor** | | | | | |
| importing all changes, as `recover` does too | | 61 s | 73 | 21 s, to hash 42 million leaves and as many forks at an assumed 0.25 µs | 20 s |
| a change with one stripe; with one rebuilt | | 21; 5 ms | 26 | | 3.9 ms for a copy |
| an hour's 225 new stripes; its 75 rebuilt | | 2.1; 0.16 s | 54 | | |
| drawing a challenge | 4.0 µs | 3.5 µs | | | 3.5 µs |
| four auditors' batches and their verdict | | 3.4 s | 108 | | |
| cold proofs a second of `layout=`; `stripe=`; `location=` | | 8,000; 415; 416 | | | 14,300 of `item=` |
| **the service, after each verdict** | | | | | |
| counting items, the first time | 109 s | 48 s | 90 | 13 s | 1.9 s |
| the same, once a tenth of the providers have changed | 111 s | **5 ms** | 57 | | 1.9 s |
| counting each stripe's shards | 60 s | 48 s, in 19 s | 108 | 8.5 s | |
| upkeep of whole copies | 39 s | 2.7 s | 128 | | |
| the same, if all providers have some | 39 s | 23 s | 184 | | |
| finding nothing to repack, convert or retire | 258 s | 54 s | 151 | 13 s | |
| getting ready to choose; choosing 80 holders | 0.6 s; 50 µs | | | | |
| **commands** | | | | | |
| `place` looks for work, an hour after its last run | 225 s | **2.0 s** | 198 | | |
| `import`; `drop`; `get PATH` of one file, as commands against four real auditors, medians of five | | 0.13; 0.15; 0.07 s | | | 1.0; 0.7; 0.14 s of wall time |
| `place` of one file, the same way; *before* lacks only the change to parsing below, and the machine was busier | 6.0 s, in 7.3 s | 2.0 s, in 1.7 s | | | 1.2 s of wall time |
| the first `place`, which stores 12 million names | | 192 s | 1,456 | | |
| **the inspector,** with 18% of the providers off | | | | | |
| pauses; witnesses' tests, of the plan | 68%; **3%** | 131%; 101% | 113 | | |
| its loop, without the tests themselves | | 3.1% of a core | | | |
| `inspections.json` | 20 MB every 30 s | every 200 s, in 0.23 s | | | |

From a tenth of the size, the scans grew 7 to 14 times. Finding a shard's stripe grew from 46 to 118 µs, since 14 stripes then share each size.

## What each change gained

| change | alone |
|---|---|
| A search by prefix keeps its last path, so rising prefixes read each node once. It replaced the reading ahead of layouts. | at a tenth: the survey for repacking from 26 to 5.0 s, and counting items from 8.7 to 6.3 s |
| The count of items, and `place`, remember which providers hold anything but shards, and pass over the others. | at a tenth: a later count from 5.8 s to 1.5 ms |
| A look-up remembers all 80 shards of the stripe that it found, and a scan builds its index at once. | upkeep from 39 to 23 s. At a tenth, the first count from 6.3 to 5.4 s. |
| Upkeep takes at most 20,000 shards from providers that have nothing else. | 23 to 2.7 s |
| A search stops at its key within a bucket, and stripes are judged on several cores. | together: 60 to 48 s, and 66 to 19 s of wall time |
| `place` keeps a table of the shards' holders, of 61 MB. | its look for work from 49 to 2.0 s |
| A command parses the providers' notes and URLs once, and not at each of a dozen looks. | `place` of one file, with 40,000 providers and 4,000 stripes: from 4.8 to 2.3 s |
| A round of repacking looks up only the items of its own stripes, and a purge surveys only the stripes around the dropped item. | at a tenth: finding that stripe and its other items, from 7.1 and 7.9 s to 2.2 and 2.3 s |
| `repair status` counts sixteen ranges of IDs side by side. | at a tenth, three runs: from 6.3 to 7.0 s of wall time to 4.1 to 4.6 s, with the same 10 s of processor time |
| Repacking surveys again only after its own work, and judges 4,096 stripes at a time. | not measured. By the code it took four surveys an hour while others signed, and held all of a conversion's stripes in memory. |

**The table of holders** came from a fix that was right: `place` must not call a file stored whose stripe is lost, so it counted every stripe's shards. The table is never updated, and stays true.
A provider that has had no copy released since the table was made still holds all that it did, and the catalog gives the last release in constant time. So a stripe with K such providers, in different homes and with nothing against them, needs no look-up.

**Lost: looking up a million shards at a time, in the order of their IDs.** It took 44 s and 290 MB, against 60 s for single look-ups then and 48 s now. At a tenth it gained little. The guess was that shared paths would save most of the time.
But the order of the IDs makes every access to the batch a cache miss. The code is in [experiments](../../experiments/README.md).

## The inspector ran out of connections

We expected the loop's own work to be the limit, and it is not. A pause counted four connections for each of about 50 subjects, and kept them until its last subject was judged.
Among 50 some subject is nearly always off, which takes 35 s. So pauses filled the cap of 8,000, even at a tenth of the size in bursts. Whenever room came free the next pause took it all, and witnesses hardly ran. A provider that refused strangers would have gone unnoticed.

Now each subject's connections close once it has served, and pauses have 9,000 and the other tests 3,000. With 48% off, pauses ran at 125% of the plan and witnesses' tests at 101%. Pauses exceed the plan since holders that are nearly due join in.
With one budget for both again, at a tenth of the size, 44% of the witnesses' tests ran.

These runs use the real loop in virtual time, with 45 shards at each provider. Each test is a wait that follows the real one's steps, with assumed round trips of 200 ms. The run before had a simpler wait: 10 s for a pause, or 30 s with a subject that is off.
The real tests were not run at this size. By calculation they make 110 × 64 signed reads a second, which is most of a core, and 360 orders.

## Daily limits

A stripe's change has 12 kB and counts as 64 KiB. A day of 43 TB is 5,000 stripes, so 60 to 330 MB of a depositor's 1 GiB. Rebuilding signs once a minute at most, which is 94 MB of the service's 2 GiB.
An item costs about 110 bytes, so a depositor can list at most 9 million a day. For 43 TB they must average 5 MB.

## The year, repeated

The year model was run again at `dcae3c9b`, after the planner's last changes, with the same seed. Three scenarios ran at full scale, in 8 to 19 minutes each on a busy machine, and five at a tenth.
**Every figure in [the manual's table](../../docs/concepts/stripes.md#what-a-year-costs) came out the same.** At full scale:

| | target | as assumed | 15% leave in a week | that, and 10% store nothing |
|---|---|---|---|---|
| rented bytes for each stored | 2.4 | 2.26 | 2.26 | 2.26 |
| items lost a year (calculated) | 0.001 | 1e-36 | 5e-19 | 7e-7 |
| unreadable with 30% dark: mean; worst hour | 1% | 0.08%; 0.46% | 0.10%; **4.5%** | **1.5%; 18%** |
| of the data, read; written a month | | 24%; 12% | 29%; 15% | 29%; 15% |

No scenario has borrowers without the exodus.

## What stands in the way

- **An auditor's disk.** An hour of that ingest adds 93 MB of trees and index in one change, or 200 MB in a change for each stripe. Whole versions double that. An auditor keeps all of it for 90 days: by calculation 5 to 10 GB for each day of ingest, and 0.3 to 0.6 GB for a day of repair.
  New IDs are random, so each touches its own path. It would have to drop old versions and build them again on demand, as clients do.
- **A whole version takes about a minute,** about daily during ingest, and the command whose change causes it waits for that.
- **Nothing leads from a stripe to its items** but a scan of all layouts. So each round of 64 stripes in repacking or conversion takes a scan of about 50 s, and `drop --now` seven of about 5 s. A round of conversion also reads the whole chain, to find items that are served in place.
- **`repair status` does both counts:** 96 s of processor time, in about 45 s on four cores. The first `place` in a folder, or after about half a day of others' ingest with no service in that folder, counts the items twice.
- **`place` of one file barely meets its 2 s,** at worst 1.8 s of five, and took 2.4 s on a busier machine. What is left grows with the providers, and not the catalog: it judges all of them anew for the names, for the stripe and for the whole copies.
- A retired stripe costs one full count of the items at the next verdict, since only a scan shows what a stolen key may have left behind.
- A proof of a stripe is 82 separate proofs, of 112 kB.

A daemon's pruner and a client's `get` ask only for proofs, so they do not depend on the catalog's size beyond that. The pruner was read, and not run.
