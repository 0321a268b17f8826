# Items that could not be read held up the repair of all others

**Found** by an independent test of the archive's commands, by a model. An item that was down to one copy waited 80 s behind 1,000 whose only holder was switched off.

**Cause.** Items with no good copy come first, and each spent 5 s on the dead holder.

**Fix.** Once a holder has timed out with the line to itself, items that only such holders can supply go to the end of the round. The others are signed and submitted first.

**Cost.** One more change in such a round. Each of those items is still tried, so the pass takes as long as before.

**Test.** `TestItemsAtASilentHolderGoAfterTheOthers`.

**Considered and dropped.** Failing them at once: a holder that hangs on one item would never be asked for its last copies of others.
