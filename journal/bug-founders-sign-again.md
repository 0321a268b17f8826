# Founders whose latest verdict is damaged sign the history again

**Found by** an independent test of the fixes to recovery, by a model. The second version has it too.

**How it showed.** A mesh had grown from 4 auditors to 13. The founders restarted, each with one flipped bit in its latest table. They gave epochs 1 to 7 second roots, a new client accepted those, and the four stayed stuck.

**Cause.** An auditor that cannot load its latest verdict falls back to the genesis. A quorum of the founding roster then counts as recovery, and the epochs below its log's floor are only taken as forgotten.

**Not fixed, and not tried.** The auditor has proof that those epochs are final: its log's floor, and its certified heads. It should sign nothing in them, and resume from the newest verdict that it can read. Founders with empty disks have no such proof.

**Test.** None yet.
