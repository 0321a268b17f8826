# A report of damage was dropped while its provider was off

**Found by** a reading of the code, by a model. With the provider off for six epochs, the copy was never marked.

**Cause.** A report waited three epochs for its copy to be audited. That bound was meant for reports of copies that do not exist.
One that had left the queue was also dropped, if its provider went out of reach before the read.

**Fix.** A report waits for as long as the catalog lists its copy, and goes back if its test cannot begin.

**Cost.** False reports about absent providers keep their places among the 4,096, within their senders' shares. Reports are still only in memory.

**Test.** `TestDamageThatIsReportedBeforeAuditorsReachTheProviderIsMarked`.
