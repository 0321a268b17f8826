# A damaged charter in a client's state blocked every command

**Found by** an independent test of the clients, by a model.

**How it showed.** Each command exited with 1, and advised deleting the intact record of the highest epoch, which would let the client go back.

**Cause.** The record and its charter were read as one.

**Fix.** The record names the charter's hash, so the client fetches it again, from the named servers and the founding auditors. If that fails, the error names the charter's file. It costs nothing.

**Test.** `TestADamagedCharterOnRecordIsFetchedAgain`.
