# The explorer's first view needs one certificate and one row

## Problem

The overview must appear within a second with 40,000 providers and 300 auditors, with every figure checked in the browser.

All times are from Chromium 156 without a GPU, on a 32-core AMD EPYC machine that other work kept at a load average of 70
to 290. A quiet machine was not available. The command is `go test -tags e2e -v ./e2e/explorer -run FullScale`.

## Options

**Where the figures come from.**

| | download | time |
|---|---|---|
| add up the provider rows | most of a 6 MB table | 1.5 s more, and rows have no count of copies |
| a summary from the server | small | cannot be verified |
| **a `totals` row in the verdict** | one proof | about 50 ms |

**Decoding the 201 signers' keys.** The guess was that the pairing would cost the most. Decoding did. In Node
(`npx tsx verifier/test/keys.bench.ts` in `web/`, median of 3):

| | time |
|---|---|
| the library's decoder, which checks each key's subgroup | 771 ms |
| **decompress with the library's field arithmetic, and check the sum's subgroup** | 199 ms |

In Chromium the two took 537 and 154 ms. The keys come from a charter under a trusted hash, and auditors check each before
adopting it. A test compares the two decoders. Uncompressed keys in the charter would remove the rest, at 96 more bytes an
auditor for every client, and were not built.

**Round trips.** The page, its script, its worker, the genesis, the head and the totals came one after another. Now the head
and the totals travel while the genesis is read and the certificate checked, and no call waits for a frame. Over a link of
40 ms and 50 Mbit/s the median went from 1,380 to 975 ms, though the load also fell between those runs.

## Result

| | median | range |
|---|---|---|
| first view, new browser profile, loopback (7 visits, 392 KB) | 767 ms | 715 to 837 |
| the same over 40 ms and 50 Mbit/s | 914 ms | 800 to 949 |
| a second visit, with the head remembered | 247 ms | 238 to 285 |
| 40,000 rows downloaded and hashed, in the worker | 1.5 s | one run |
| a sort of them | 29 ms | 19 to 44 |
| a frame while scrolling; half of the 200 jump 400 rows | 19 ms | 5 to 72 |
| the input set checked, and a grid of 300 auditors drawn | 1.0 s | one run |

This mesh has had no change of charter, and its input set has no job records. Each change adds a certificate to a first visit.

## What failed

- Chromium's own throttle gave 885 ms for the slow link, barely more than loopback. It is set on the page, and the worker does
  the fetching. The test's server now holds back each response, which showed the 1,380 ms.
- The grid called an emptied provider "answering only colluders" when colluders covered for it. The two can look the same, so
  bad data that the distrusted cover now has a reading of its own, which says so.
- The genesis first came from the server named in the address. A link could then have chosen what a first visit pins. It now
  comes from beside the page.

## Other choices

- **Preact and esbuild.** The page's script is 46 KB and the worker's 126 KB. Text is never parsed as markup, and the build
  is repeatable, so a test can compare the committed bundle with its source.
- **Columns, not objects,** carry the list from the worker, and only the rows in sight have elements.
- **No HTTP cache for verdicts.** They are served as immutable, so one false answer would stay in the cache for a year.
- **The page has its own folder,** so that `auditmesh mirror` never overwrites a site's `index.html`.
