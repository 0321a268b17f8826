# A restart at a new charter emptied the bulletin

**Found** by an independent check of a record of clients' requests, by a model.

**How it showed.** All auditors restarted just as a changed parameter came into force, and bulletins left out a dead provider for 2 s.

**Cause.** An auditor refused its saved bulletin if another charter had signed it.

**Fix.** It does not serve that bulletin, but goes by its list, as an auditor that never stopped does. It verified the bulletin before it saved it.

**Cost.** None.

**Test.** `TestARestartAtANewCharterKeepsTheBulletinsList`.
