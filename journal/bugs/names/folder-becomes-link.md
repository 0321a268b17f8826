# A folder that became a link

See also [upgraded-folder-becomes-link](upgraded-folder-becomes-link.md).

**A regression,** found by an independent test of the fix, by a model. The first import after an upgrade gave a link its line, which displaced all that an earlier release had imported through it.
Such lines now clash with no link. `TestANewLineForALinkHidesNothingThatAnEarlierReleaseImportedThroughIt` shows it.
