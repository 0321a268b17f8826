# Founders with empty folders found the mesh again

Superseded by [restored auditors sign final epochs again](../auditing/silence-taken-for-proof.md), which removed this search.

**Found by** an independent test of the fixes to recovery, by a model, as a variant of [founders that sign again](founders-sign-again.md).

**How it showed.** A mesh had grown from 4 auditors to 13. Three founders returned empty while the fourth was down, and agreed on epoch 1. Once `archive submit` had sent them the catalog, they gave epochs 1 to 7 second roots.

**Cause.** Their answers to each other made a quorum of the only roster that they knew. With a quorum connected and no claim of a later verdict, they never looked for one.

**Fix.** An auditor that starts with no verdict after the first two epochs begins no recovery until it has searched. It asks `--bootstrap`, the founders and the catalog's newest roster, until two epochs after the catalog has stopped growing.
The catalog is what they need to sign a root, and it also names today's auditors. Any verified head makes it wait until it has caught up, and so does a certificate in a founder's report. Bare claims do not, so a liar cannot stop a new mesh.

**Cost.** A mesh that is first started over two epochs late waits two more after its catalog arrives, between 3 s and a minute, and audits nothing meanwhile. Meshes that start in time do not wait.

**What remains.** Empty founders that reach nobody with a verdict during the search still found the mesh again. So do those whose clocks put them in the first two epochs.
Three of four founders that start late, with the fourth dead, see exactly the same, and must make progress. So no rule keeps both promises without some state that outlives the folder.
Without `--bootstrap` or the catalog they sign nothing, but stay at epoch 0 until they get one of those or another founder returns.

**Considered and dropped.**

- Waiting for every founder. One dead founder would stop a late mesh for good, and four empty ones would pass.
- Waiting for every auditor in the catalog. A newcomer that is listed and not running would stop it too.
- A flag for the first start. It would stay in service files, and be there after the wipe.

**Tests.** `TestEmptyFoundersFindTheMeshBeforeTheySign`, `TestAMeshThatFirstStartsLateNeedsOnlyAQuorum`, `TestFoundersInDoubtSignNothingUntilTheirHostsHaveLooked` and `TestOnlyATrueCertificateKeepsEmptyFoundersFromFounding`.
`TestKnownBugEmptyFoundersThatReachNobodyElseFoundTheMeshAgain` shows the rest.
