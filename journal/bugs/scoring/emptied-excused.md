# Emptying a provider cleared its failure

**Found by** the project's own list of limits, and reproduced by a model.

**How it showed.** With 28 of 28 challenges failed, the row said `unproven`. The provider then got new copies like any newcomer.

**Cause.** Reads were forgotten if the verdict itself adopted the release, and a provider with no runs lost its standing.

**Fix.** Under rules 4 only a release that an earlier verdict adopted excuses reads. An undisputed failure stays, unverified, so the archive gives that provider only its few trial copies.

**Cost.** A provider that deletes before a verdict has adopted the release fails that epoch. Up to 16 new items get one copy more for each emptied provider.

**Trial copies.** At first they counted towards their items' copies, so `place --copies 2` left items with one copy at a sound provider. They are now extra, unless nobody else has room.
They cannot be done without. An emptied provider is asked nothing, so one that has mended and one that has not give the same verdicts until they hold something.

**Tests.** `TestPromise4EmptyingAProviderNeitherExcusesNorForgetsItsFailure`, `TestNoItemRestsOnAnEmptiedProviderWhileOthersHaveRoom`.
