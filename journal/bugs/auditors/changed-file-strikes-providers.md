# Files that changed during `place` made it give up on sound providers

**Found by** an independent search for ways to lose data, by a model.

**How it showed.** Eight files were written to after their check. The providers rightly refused them and were struck out, so eight other files got no copy.

**Cause.** Any failed upload counted against the provider.

**Fix.** After a failed upload the file is checked again. If it no longer has the bytes, the provider is not blamed, and the next file or the holders are tried.

**Cost.** One more reading of the file for each failed upload.

**Tests.** `TestAFileThatChangesAfterItsCheckCostsTheProviderNothing`.
