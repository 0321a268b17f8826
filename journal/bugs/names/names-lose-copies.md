# `place --copies 1` cut all the archive's names to one copy

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** A scratch folder was placed with one copy in an archive that had three. One provider died, and `recover` got 0 of 20 names.

**Cause.** There is one manifest for all files, and it got the copies of the latest command.

**Fix.** A new manifest gets at least as many copies as any that it replaces. If it falls short, the old one stays beside it.

**Cost.** Only `release` lowers the number.

**Tests.** `TestTheNamesNeverGetFewerCopiesThanTheyHad`.
