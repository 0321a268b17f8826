# Old catalog versions fill an auditor's disk during ingest

A day of full ingest, 43 TB, [adds 5 to 10 GB](../runs/stripes-at-full-size.md) of trees and indexes to each auditor, which keeps them for `--keep`. The figures here are calculated.

The full-size catalog has 224,000 stripes, which is 41 days of such ingest. So filling it as fast as possible takes up to 410 GB for 90 days, once. The changes themselves are 2.7 GB.

**Why they are kept.** `--epoch` and `Client.At` read any kept verdict, with proofs from the catalog version that it names. Mirrors serve those trees as files.

| option | what stands in the way |
|---|---|
| Keep versions for less time than verdicts | Reads under older verdicts would fail, though the manual promises them. |
| Build an old version again when it is asked for, as a client does | That took up to 61 s of processor and 3.1 GB of disk. Any stranger could ask a one-core auditor for it, and the reader would time out. |
| Write a whole version less often | Those are half of the growth. The other half is the paths that new IDs touch, which are random. The rule also decides the bytes of files that must be the same in every store. |

None was built. An operator can lower `--keep` during a large ingest: at 14 days the catalog takes up to 140 GB.
