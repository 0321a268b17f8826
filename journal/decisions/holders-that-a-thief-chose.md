# Holders that a thief chose

> Once a theft is undone, neither `place` nor repair prefers a stripe that the stolen key listed. Before that, nothing tells a thief's true stripe from a depositor's, and the bug stays open.

**The problem.** A stolen key can store a file truly, at providers of its own, which later delete it together. `place` then uploads nothing.

## The attempt that failed

`experiments/ownstripes` makes `place` trust no layout that another folder listed. A test had a thief pack the file with more bytes of its own, and then ran `place` and repair.

| | the thief stores | own stripes after `place` | after repair |
|---|---|---|---|
| as it was | first | 0 | only the thief's |
| as it was | later | 1 | only the thief's |
| with the patch | first | 1 | only the thief's |
| with the patch | later | 1 | only the thief's |

So the second upload is wasted. Repair keeps one stripe of each item, and the thief can always make its own rank first. The second row also showed that it need not even come first.
An undo brings the retired stripe back, but repair then ranked the two as before, and retired the true one again.

## Why no ranking helps before the undo

Take two runs. In one an honest depositor stores a file that the archive has, at holders that it drew at random. In the other a thief with that key draws the same holders on purpose.
The changes, the shards and every read are the same. So a rule that ever gives up a stripe for another key's does so in both.

| what would help | why it was not built |
|---|---|
| Never give up a stripe for another key's | Every stripe that the service repacks was listed by another key, and a file that two depositors have would be stored twice for good. It does nothing if the folder's own key is the stolen one. |
| Have the service repack both into a third | It moves the trust to the service's key, and two services could rewrite each other's work without end. |
| Derive a stripe's holders from a later verdict, so that no key chooses them | It needs new rules, and another way to upload. |

## What was fixed

After an undo the chain says which stripes the stolen keys listed. Repair now ranks those last but for lost ones, and `place` does not take one for a new file's store.

**Cost.** A process reads the stolen keys' changes once, and only in an archive that has had an undo. It was not timed. A file in the owner's own stripe from those days is uploaded again if another folder imports it.

**Still open.** A file that `place` left on a thief's stripe before the undo stays there, and whole copies are not told apart at all.

**Tests.** `TestAfterAnUndoAFileDoesNotRestOnTheThiefsStripe`, and `TestKnownBugPlaceRestsOnHoldersThatAnotherKeyChose` for what is open.
