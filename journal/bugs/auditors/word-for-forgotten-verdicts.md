# The archive gave its word for a verdict that was not the last

**Found by** independent tests of restores and of lying auditors, by models, on real processes.

| how it showed | cause | fix |
|---|---|---|
| All auditors were restored or emptied, and a plain `submit` let them sign again. | Answers from all were taken for proof. | Only a person's word or the founding word holds for a marked folder. The archive also stores the latest verdict that it has verified. |
| Removing the one silent auditor let `submit` give the word. | Only the roster last signed had to answer. | The proved verdict says which rosters may be in office, and all must answer. |
| `vouch` ignored an auditor's later certificate. | Only auditors read that header. | The archive reads it with the same code, and checks it against those rosters. |
| A copy of the archive's folder founded the mesh again. | The note of the founding word could be copied. | The note holds its own time of birth. |
| One liar's status blocked the offline word, and could spend the founding word or hide a wait. | Decisions went by the highest claim. | Every word is for the proved epoch. A higher claim counts as silence. |

**Wrong guesses.** A separate nonce for marked auditors would have left the word's format alone. But a liar could offer that nonce as its own and pass the word on, so the word itself says whom it is for.
With marks, a first delivery to a minority would have spent the founding word, and left late founders waiting for a person. A first delivery now waits for a quorum, like all others.

A second independent test found that `repair` and `place` did not store the verdicts that they verified. They now do.
It also found a case that was [fixed later](../archive/copy-starts-the-mesh.md): a copy starts the mesh, and the original still owes the founding word. The original and the emptied founders then have exactly the state of a new mesh that starts late.
Closing it means that every late start needs `vouch`.

**Cost.** `submit` fetches the latest head, for at most 2 s if nobody waits. A folder that is copied between `found` and a late start needs `vouch`.
Without times of birth, as on Windows, a copy of the note still counts.

**Tests.** `word_proof_test.go` in `deliver`, `TestOnlyAWordForMarkedFoldersReleasesThem`, and the planted bug `only-the-newest-roster-must-answer`.
