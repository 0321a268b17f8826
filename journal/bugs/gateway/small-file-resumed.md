# A small file could be resumed into its replacement

**Found by** an independent test of the gateway's fixes, by a model. `wget -c` joined two versions of a file of at most 64 KiB, and exited with 0. Another `wget` at its address had fetched the new version meanwhile.

**Cause.** To save room in its table, the gateway guessed that a download of one block never breaks, and did not record that its rest might be asked for.

**Fix.** The guess is deleted.

**Cost.** A small file takes four records in place of two, as large ones did. So the table holds about 350,000 such paths, by calculation.

**Test.** `TestASmallFileIsNotResumedIntoItsReplacement`, which failed before the fix.

**Since then,** [a published path keeps its bytes](../../decisions/published-paths.md). That ends this bug, and its fix and tests are deleted.
