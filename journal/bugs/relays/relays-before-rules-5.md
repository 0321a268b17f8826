# One relay could fail a provider while the auditors were old

**Problem.** The archive, daemons and relays were new, and the auditors ran 840c2e0. One relay of three forged "missing", and two verdicts in a row failed the provider. One marked an intact copy as suspect.

**Cause.** Those auditors read a relayed URL as a plain one, so they take its first relay for the provider. Only a note on upgrading kept such a URL out of the catalog, and a provider that joins by itself reads no such note.

**Fix.** The archive refuses a URL with only relays until its charter has rules 5, which old auditors cannot run. That holds for its commands and for providers' requests.
A URL that begins with the daemon's own address is still accepted: old auditors read it directly.
Asking each auditor for its version was the other option. The charter needs no network, and the raise of the rules already asks them.

**Test.** `TestAProviderThatOnlyRelaysReachIsListedOnlyFromRules5`.
