# Auditors that caught up deleted their own intact input set

**Found by** an independent test of agreement and recovery, by a model.

**How it showed.** Three auditors were killed between signing and seeing the certificate, and the fourth's copy was damaged. After their restarts no copy was left.

**Cause.** Staging a fetched verdict emptied the staging folder. So did filling in history.

**Fix.** A staged input set that is displaced moves to its epoch's folder under its root, where it is not served. The mender checks it against the head before it asks a peer.
History is written in place, without staging.

Publishing the staged set while catching up would not do: the auditor may skip to a later verdict.

**Tests.** `TestAStagedInputSetOutlivesARestartAndAFetchedVerdict` in `internal/publish`.
