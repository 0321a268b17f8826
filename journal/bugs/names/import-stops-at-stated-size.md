# `import` listed a file as empty if its mount stated a size of 0

**Problem.** On an `rclone mount` of a remote that tells no sizes, an independent test by a model had 5 of 5 files stored and restored empty. Every command exited with 0.

**Cause.** Hashing read exactly the stated size, and never looked for the end.

**Fix.** `intake.Hash` reads on to the end, and reports the real size if it differs. `import` then hashes the file again at that size.
`place` no longer compares stated sizes, and relies on the hash that it checks anyway.

A second test by a model rewrote a file in place during the read, and `import` listed a mixture that the file never held. It now compares the open file's times before and after each read, and reports a file that changed.

With rclone 1.60 we met another fault: its mount answers every call about extended attributes with an I/O error, so `import` refused each file for its access control list.
`import` now stores the contents of a file whose attributes cannot be listed, and says that they are not kept.

**Options.** Reading one more byte and refusing the file is simpler, but such a mount could then never be imported. Hashing without a size in one pass would need a second
hasher beside the one that writes tree files. The second read costs only the files whose size is wrong, and those are read at every import.

**Tests.** `TestAFileIsReadToItsRealEnd`, `TestAFileWhoseSizeIsStatedWrongIsImportedAndPlacedWhole`.
