# An upgrade in the middle of a move raised the number of copies

**Problem.** `840c2e0` kept 3 copies. By a late verdict its `move --all` added the new copies, and released none. The upgraded program saw 4 holders of each item, and stored 4 as the archive's number.
The move then made a further copy of all 32 items. The test of this upgrade had stated the number first, so it did not see that.

**Fix.** A folder that has no number yet leaves out the copies that its `superseded.json` lists as replaced.

**Left open,** and since fixed by [bug-recovered-folder-guesses-copies.md](../names/recovered-folder-guesses-copies.md). A folder from `recover` has no such note, and also counts the copies of absent providers. Its number can be too high, which costs room and loses nothing. `place --copies N --fewer` corrects it.
