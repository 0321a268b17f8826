# A different `drop` with the same text hid that the first did not stand

**Found by** reading the code, after [the same mistake in `publish`](repeated-publish-is-lost.md).

**Cause.** The note that an edit was overtaken holds the command's text, and a later command with that text deletes it. A drop's text had only its first argument, as typed, and the number of the others. So `drop x` in another working folder passed for a repeat. So did another list with the same first name and length, and the same path without `--recursive`. The first drop's files stayed, and nobody was told.

**Fix.** The text now has the absolute path, `--recursive`, and a digest of a list.

**Cost.** A repeat that lists the same names in another order leaves the note, so the user is told once more than needed.

**Test.** `TestOnlyTheSameDropClearsTheNoteThatOneWasOvertaken`.
