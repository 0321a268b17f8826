# Replayed job records took half of an epoch's room

**Found by** an independent test of leads from the code, by a model.

**How it showed.** Three auditors of ten handed each record that they got to the other seven. An epoch was full after 137 to 183 records, in place of about 280.

**Cause.** An auditor believed any sender that it was a record's witness, and reserved room.

**Fix.** The client signs each witness and its rank. Once an auditor has seen a client do so, that client's unsigned hand-overs share about a tenth of its room. They cannot be refused outright, since the published interface allows them. Deriving the witnesses from the record would not do: a client moves on to other auditors when some are down or full.

**Cost.** Three more signatures for a job. A key that is used by both this release and an earlier one gives the earlier one that tenth. After a restart an auditor takes replays until the client next chooses it.

**Tests.** `TestReplaysTakeLittleOfTheRoom` in `internal/challenge/carry`; `TestOnlyAuthorizedClientsGetRecordsAndModulesIn` in `internal/auditor`.
