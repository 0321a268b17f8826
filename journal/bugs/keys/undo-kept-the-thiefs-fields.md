# An undo kept the thief's number of copies

**Found** by an independent check of a record under faults, by a model. A thief lowered the number of copies to 1, and an honest `repair` then stored its patience. After the undo the number stayed 1, and `repair --trim` cut files to one copy.

**Cause.** The two share a record, and the undo trusted all of a value that another key had written.

**Fix.** It takes only the fields that the other key changed, in the wanted copies, the policy, members and invitations.

**Cost.** If the operator sets a field to the value that the thief gave it, the chain has no trace of that, and the field is put back.

**Test.** `TestAnUndoPutsSettingsBackFieldByField`, which fails on df57152e.
