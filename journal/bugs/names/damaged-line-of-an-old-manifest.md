# A damaged line of an old manifest became a name

**Problem.** It was a known issue; see [weaker-tests](../../runs/weaker-tests.md). After `recover`, a path appeared that was never imported, or had another file's contents.

**Cause.** Released manifests have no checksums, and merging kept every local line that the stored manifest lacked, as an import that was never stored.

**Fix.** The stored manifest is authenticated, and if it has one line of an import it has them all. So a local line that it lacks is damaged if it has the same line, with its time of import or revision, under another path or with another ID.
Merging leaves those out, warns, and keeps the file as it was. An earlier fix guessed from the order of lines, and lost sound names.

**What no program can know.** If a line was never stored, its damaged form is byte for byte what an import of that other path would have written, and no second copy exists. The same goes for lines of version 1, which do not say which import made them.
Damage also stays unseen if it changes both the path and another field, or if it leaves a manifest of version 2 in order, which is then not merged again.

**Tests.** `TestADamagedLineOfAnOldManifestIsLeftOutIfTheMeshHasItSound`. `TestKnownBugADamagedLineThatOnlyAnOldManifestHasBecomesAName` shows the rest.
