# A killed `publish`, run again beside another folder, confirmed names that were never published

**Found by** an independent test that kills commands on a running mesh. `publish` was killed once its draft was saved, and was run again while another folder submitted a change. In 3 of 16 rounds it printed "Published 2 files" and exited with 0. Nothing was published, and no later command said so.

**Cause.** The second run found all its work in the first run's draft, so it saved no draft of its own. The other folder's change then overtook that draft. A command watched only its own draft, so it saw no failure. It also deleted the note that `publish` had not stood, because it took itself for the repeat that the note asks for.

**Fix.** A command answers for the drafts of its earlier runs too. If one is overtaken while the command signs, the command makes its edit again on the newest names. All edits of the names share this code. A repeated `unpublish` went round it, and exited with 1 where it could have finished; it now uses it too.

The note was also deleted by a `publish` of the same folder under another name. The recorded command now has its `--as`.

**Cost.** A command can make its edit once more than it had to.

**Tests.** `TestARepeatedPublishFailsIfTheDraftThatHadItsWorkIsOvertaken`, `TestARepeatedUnpublishFailsIfTheDraftThatHadItsWorkIsOvertaken` and `TestAPublishUnderAnotherNameDoesNotHideThatOneWasOvertaken`.
