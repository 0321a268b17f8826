# A secret key in base64 or in a Git repository was published

This entry extends [bug-key-in-xz-zstd-bzip2](key-in-xz-zstd-bzip2.md).

**Found by** reading. The manual gave it as a limit, though a key in a deployment's settings, a mail or a repository is ordinary.

**Cause.** The search opened only data that begins with a signature. Base64 has none, and a Git object has one byte.

**Fix.** Every word of 48 or more base64 letters is decoded, and the result is searched like any other layer. Git's packs and bundles are found by their signature. A loose object is looked for only where a file can begin: at each 512 bytes, and in a zip file's stored members. Consecutive xz streams are now joined, too.

| option | why not |
|---|---|
| Look for the three encodings of `secret_seed` | A line end can cut them, and a mailed zip file has none of them. |
| Open a zlib stream at every `78 01` | An array of numbers can have that every four bytes. It would be slow, and be refused for having too many open members. |

**Cost.** `BenchmarkHash` with the search, in MB/s on one core: the median and range of three alternating runs.

| file | `1cde446b` | with the fix |
|---|---|---|
| random | 997 (921–1,019) | 824 (810–847) |
| text | 981 (926–985) | 871 (841–888) |
| gzip of text | 100 (88–101) | 88 (85–92) |

Text that is all long words, such as DNA sequences, is decoded throughout and costs more. That was not measured.

**What remains** is a known issue: `.7z`, `.lz4` and rarer compression, and a key that a pack has only as a difference. In a repository that uses SHA-256, a pack is read only up to its first difference that names its base by hash.

**Tests.** `TestAKeyIsFoundInBase64AndGitWhereverAReadEnds`, `TestRegularDataThatLooksLikeGitObjectsIsNotRefused`.
