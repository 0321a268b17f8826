# A page of the catalog that went bad after its check ended the process

- **Found by** a review of the code, by a model.
- **Showed:** a file that was cut short under a reader, which faults as a bad sector does, gave SIGBUS. A cut inside a page turned checked bytes into zeros.
- **Cause:** a node was a slice of its mapped file, and only its check was guarded. An import also read the mapped change, and its own new pack, with no guard.
- **Fix:** a node is copied out under the guard, and the copy is checked. No mapped node leaves package `pack`, so readers no longer keep the mapping alive. An import reads the change under the guard, and a fault there is a disk error, not a refusal.
- **Cost:** one copy for each node. Searches and proofs reuse a buffer. A scan allocates what it reads: 17 MB for 300,000 items. In single runs on a busy machine, `BenchmarkRead/Nth` took 2.3 µs against 2.0, and `BenchmarkScanItems` 83 ms against 56.
- **Tests:** `TestAPageThatGoesBadAfterItsCheckLeavesTheNodeWhole` and `TestABadSectorUnderAChangeThatIsBeingImportedIsNoCrashAndNoRefusal`.

A guard around each method of `Version` would have copied nothing. But it leaves the zeros, and unwinds through callers' callbacks.

The other mappings, from a search of all that the programs link:

| where | why it is safe |
|---|---|
| tables and input sets, for proofs | They are read only by copying, inside the guard in `Dir.Prove`. |
| wazero | It maps no file. |
| msgp, which minio-go imports | Only its `ReadFile` and `WriteFile` map. |
| batches | [They are no longer mapped.](mapped-file-sigbus.md) |

The kernel also maps the program's own file. No program survives the loss of its code.
