# A mark cannot end because an earlier release has run

A folder has a marked stamp that names verdict 1, and holds verdict 4. Its auditor starts.

| | how verdict 4 came | what it signed before its restore |
|---|---|---|
| world A | An earlier release took part in epochs 2 to 4. | nothing after epoch 1 |
| world B | An earlier release fetched it from a mirror that is behind, and was stopped. | epochs 2 to 5 |

The stamp, the verdicts and their signers can be the same in both, since earlier releases do not record how a verdict came. If a quorum is in that state and the mark ends, world B gets a second root for epoch 5.

The stamp's time of birth differs, unless the clock was slow at the restore. Marks exist so that a root depends on no clock, and going by that time would trade a wait, which `archive vouch` ends, for two roots.

**Test.** `TestKnownBugAMarkOutlastsARunOfAnEarlierRelease`.
