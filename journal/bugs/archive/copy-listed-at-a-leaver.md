# A copy was listed at a provider that had asked to leave

**Found** by a record of requests under faults. The copy was made during an outage, and listed after the provider had asked.

**Cause.** By reading, since the record was not run again: copies that lose a race are listed again later, and that step passed over only retired providers.

**Fix.** It uses the one test of a target. A leaver or a convict is still listed for an item that would have no other holder, since repair can then move the copy.

**Test.** `TestACopyThatWasSetAsideIsListedAtAConvictOnlyIfItIsTheLast`.
