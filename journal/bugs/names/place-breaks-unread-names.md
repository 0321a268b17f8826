# `place` destroyed stored names that it could not read

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** A backup was put back while the holders of the newest head were off. After two rounds of `import` and `place`, all with exit 0, 25 of 25 files placed since the backup had lost their names for good.

**Cause.** Manifests share parts. `place` dropped the parts of those that it replaced, sparing only the parts of heads that it had read.

**Fix.** While any head is unread, `place` stores the new names, drops nothing, and exits with 1.

**Cost.** Old parts pile up until the head is read or dropped.

**Tests.** `TestNoPartOfUnreadNamesIsDropped`.
