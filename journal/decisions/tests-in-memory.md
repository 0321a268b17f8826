# Tests keep their temporary files in memory

> `make quick` takes a quarter less time. The aim was half.

This follows [quick-tests](quick-tests.md). Most unit tests sync many small files although the disk is not their subject, and five slow packages ran in one process each.

## Changes

- The unit tests get a private file system in memory as their `TMPDIR`, where the user may mount one. `archive/files`, `system` and the folder store stay on the disk. A test of `archive/files` fails in memory, where inodes and times behave otherwise.
- Eight packages are split over processes, by the time that their short tests took. It was three.
- All packages are compiled once before any process starts, and `go vet` runs beside the tests.
- The three suites of `e2e` that compile other programs run side by side, with their compilers at a low priority.

## Figures

`go clean -testcache; make quick` on the code of `581b1067`, with the old and the new scripts in turn, three runs each, on 32 cores that ran nothing else. The build cache was warm.

| | before | after |
|---|---|---|
| wall time, s | 168, 170, 180 | 117, 126, 128 |
| processor time, s | 2,229 to 2,326 | 1,886 to 1,935 |
| the slowest process, s | 118 to 124 | 59 to 62 |

The changes were not timed one by one. `archive/place` is not split, so its fall from 90 to 111 s to about 54 s comes from the memory and from the other packages' lower load.

## What is left

The wrong guess was that the slowest process set the time. It halved, and the whole did not: 1,900 s of processor time need a minute on 32 cores. Where the other minute goes was not traced.
Under `-race`, the unit tests are also the longest stage of CI.

A shared folder in memory was rejected. It is only 64 MB in many containers, and a killed run leaves its files there.
