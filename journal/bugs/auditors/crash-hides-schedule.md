# After a crash, `archive show` hid parameters that the next command would schedule

**Found by** the project's own notes, and reproduced by a model.

**How it showed.** The schedule was missing after 4 of 14 kills, and came back with the next change.

**Cause.** `Outlook` did not read `owed.json`.

**Fix.** It does, and `submit` and `repair --follow` sign what is owed before they send.

**Cost.** After such a crash, `submit` needs the key.

**Tests.** `TestHashingCorrectsASizeAndNoCrashCostsTheHolders`.
