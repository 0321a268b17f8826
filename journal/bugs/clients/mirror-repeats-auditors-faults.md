# Mirrors kept three faults that auditors had been cured of

**Found by** an independent test of the clients, by a model.

| how it showed | cause | fix | test |
|---|---|---|---|
| When the auditors' clocks ran ahead, a mirror deleted verdicts that were 20 s old. | It aged them by the latest verdict's epoch. | It also goes by its own clock. | `TestAMirrorKeepsItsHistoryWhenTheAuditorsClocksRunAhead` |
| A copy of a mirror lacked all before a gap, with exit 0. | It took 16 missing epochs for the end of history. | Servers that the user named are asked for every epoch that it keeps. | `TestAMirrorCopiesWhatANamedServerHasBeyondAGap` |
| One lost index of the catalog stopped a mirror for good, and a cut one stopped `verify`. | Only versions with an index were mended, and a client never discarded its cache. | Every version that is needed is mended. A client fetches its own damaged cache anew. | `TestALostOrCutIndexOfTheCatalogIsMadeAgain` |

**Cost.** With `--server`, a run makes one small request for each epoch within `--keep` that is older than the servers' history.
