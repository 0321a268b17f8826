# Emptying a provider cleared its failure

**Found by** the project's own list of limits, and reproduced by a model.

**How it showed.** With 28 of 28 challenges failed, the row said `unproven`. The provider then got new copies like any newcomer.

**Cause.** Reads were forgotten if the verdict itself adopted the release, and a provider with no runs lost its standing.

**Fix.** Under rules 4 only a release that an earlier verdict adopted excuses reads. An undisputed failure stays, unverified, so the archive gives that provider only its few trial copies.

**Cost.** A provider that deletes before a verdict has adopted the release fails that epoch. **Not fixed:** trial copies are still sent to a provider that may fail, and count towards their items' copies. Without them it could never pass again.

**Tests.** `TestPromise4EmptyingAProviderNeitherExcusesNorForgetsItsFailure`.
