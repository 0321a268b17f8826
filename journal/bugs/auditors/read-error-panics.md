# One passing read error ended `import` and the service in a panic

**Found by** an independent test of backup and restore, by a model.

**Cause.** `Archive.Reload` assigned the store, the version and the genesis before it checked the error, so callers that went on met a nil pointer.

**Fix.** It changes the archive only once all has been read. `HoldNewest` had relied on the half-made change to end its retries, and now remembers the head that it last tried.

**Elsewhere.** A search listed the places that assign to a field together with an error. Most fill a new value that an error discards. Of the long-lived ones that were read,
`LoadKey` had the same mistake: after a rotation, a failed read left the service with no key at all.

**Tests.** `TestAFailedReadLeavesTheArchiveAsItWas`, `TestAFailedReadOfTheKeyLeavesTheOneThatWasLoaded`.
