# Every dead provider that `repair` had emptied added 5 seconds to later repairs

**Found by** an independent test of repair, by a model.

**How it showed.** Beside eight such providers, one lost copy took 40 seconds to replace.

**Cause.** A provider that holds nothing cannot be audited, and is the first choice. The copy was offered to each in turn, in every pass.

**Fix.** Before its first upload, a command that has a verdict calls all providers that hold nothing, 512 at once, and gives up on those that time out.

**Cost.** One request to each. A command waits up to 10 seconds for each 512 that are silent.

**Tests.** `TestIdleProvidersThatAreSilentAreGivenUpOnTogether`.

**Not taken.** Preferring providers that pass. New ones would then never get a copy to be audited on.
