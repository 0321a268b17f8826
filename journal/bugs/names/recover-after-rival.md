# `recover` could not mend a folder that had signed a large rival

**Found by** an independent test of the archive's commands, by a model.

**How it showed.** A backup imported 100 files while the auditors were out of reach. `recover` then always failed with "catalog version was pruned".

**Cause.** The archive prunes old versions as it signs, and setting a rival aside needs the version before it.

**Fix.** The store builds pruned versions again from the changes, which it always keeps. It builds each one on the way back, so a crash leaves a whole newest version.

**Cost.** Such a recovery may take as long as importing the chain did.

**Tests.** `TestARivalIsDisplacedThoughTheVersionsBeforeItWerePruned`.
