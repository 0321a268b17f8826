# One judge of how well an item is stored

## The problem

`place`, the spool, `archive status`, `repair status` and `fixity` each had a definition of "stored", and the import of private files had a sixth. Independent testers found a loss or a wrong answer in nearly every gap between two of them.

## The design

`health.Storage` gives an item one level, over its copies and its layouts: unplaced, unreadable, at risk, being placed, short, stored or proved.
`place` exits with 0 at *stored*, and the spool deletes at *proved*. Both first let a `place.Witness` ask the holders, and a holder that gives no answer goes into the same judge as a finding.
So the planner replaces such a copy with no code of its own.

## The options

| question | option | why |
|---|---|---|
| What counts as this folder's own knowledge of a holder? | a mark on disk for each copy that it has made | 770 MB for 12 million items with four copies, by calculation. A mark also outlives its holder: a file that was brought back rested on dead ones. |
| | the key that signed the holder | A stolen main key is the same key. |
| | **what this command has uploaded or read** | It needs no state, and costs nothing for a plain ingest of up to four million copies. Beyond that, each further copy costs one small read. |
| How much of an unknown copy is read? | all of it | An import of data that is served in place would read every copy of it. A dishonest holder could delete it afterwards anyway. |
| | **its last verified part** | A daemon stores an item whole or not at all, and nobody can make up a part of a private item. It does not find damage at a stock server, which is left to the whole reads. |
| What is *proved*? | 18 epochs of audits, as for a release | `encrypted/` would hold a day's ingest. |
| | **the newest verdict verifies the holders, and they answer now** | It is never weaker than the test after which a user deletes public originals. |

Releases keep their own, stricter tests, `plan.Covered` and `plan.Stripe.Settled`, since they choose among copies and need audits of each.

None of the rejected options was built.

## The test against a model

`TestWhatPlaceHasConfirmedStaysReadableAndTheStatusSaysWhenItIsNot` runs imports, false holders, interrupted runs of `place`, drops, deaths and repairs on real daemons. All three of its seeds fail on df57152e, for a stripe that was left at K or for false holders.
Of 40 seeds, one failed on the new code: the status counted a false holder, and called a lost file at risk. The model's verdict lacked the statement that a daemon makes of a copy it does not have, and now has it.
Until that verdict, other commands than `place` and the spool do count a false holder.
It has no rival folder, private file, damaged shard or damaged pack of names. Single tests cover those.
