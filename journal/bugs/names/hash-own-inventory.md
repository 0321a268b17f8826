# `provider hash .` overwrote the owner's own `inventory.csv`

**Found by** an independent test of providers and connectors, by a model.

**How it showed.** A table of specimens under that name was replaced without a word.

**Cause.** The inventory was renamed over whatever had its name. The same went for `.partial` and `.progress`, and `.part` was emptied, even through a link.

**Fix.** Each of the four is replaced only if it is empty, or has the form in which the command writes it. The inventory is checked again at the end of the run.

**Cost.** The old inventory is read twice.

**Tests.** `TestHashReplacesNoFileOfTheOwners` and `TestOnlyAProgressFileIsReplacedByOne`.
