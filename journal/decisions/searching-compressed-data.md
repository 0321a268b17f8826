# Searching compressed data to its end

**The problem.** `df57152e` unpacked only the first 256 KiB of a compressed file that is no container. So `import` published a key in a disk image or late in a log.

**The decision.** The search unpacks everything that it can recognize. A published key cannot be taken back, and a slow import only takes time.

| option | result |
|---|---|
| Keep the sample, and count disk images and databases as containers | Not built. A log looks like any table, and the list would never be complete. |
| A larger sample | Not built. It costs as much for files below that size, and still leaks above it. |
| Unpack all of it | Chosen, at the cost below. |

Such a file was never refused before. Now one that needs too large a window is, but `--allow-unsearched` passes it, and so do bytes that the catalog lists already.

## Cost

`go test ./internal/format/intake -run '^$' -bench 'Hash/.*/with' -benchtime 3x`, one run each on a machine whose load was over 100 on 32 cores. So only the ratios mean much. MB/s of the file as stored, on one core:

| data | before | after |
|---|---|---|
| random bytes | 1,027 | 943 |
| a table | 795 | 772 |
| a genome's sequence, 70 letters a line | 128 | 147 |
| base64, 70 letters a line | 135 | 115 |
| gzip of random bytes | 856 | 530 |
| gzip of the table | 777 | 86 |
| zstd of the table | 800 | 74 |
| xz of 8 MiB of the table | 105 | 8 |
| gzip of the sequence | 592 | 34 |

`import` reads up to 8 files at once. Releases before `df57152e` unpacked such data too.

## What no search can find

Brotli and bare deflate have no signature, so the only test is to decode every file with every such decoder, at every place where a file may begin. The next format, or any encryption, would still pass.
A Git pack's differences would need all of its objects kept, and the search has bounded memory. Neither was built. `TestKnownBugAKeyUnderCompressionWithNoSignatureIsNotFound` stands for these.

**Tests.** `TestAKeyIsFoundAtTheEndOfCompressedData` and `TestTheUserCanVouchForCompressedDataThatIsBeyondTheBoundsButNotForAContainer`. They replace one which asserted that only the start is unpacked.
