# While the reception is down

Only the archive's key can change the catalog, and the reception is a provider's only way to it. So while either is down, nobody joins, and no new address or relay is listed. A provider with no working relay whose address changes then fails.

That breaks no promise, but the pay of the failed epochs never comes. `TestKnownBugAnAddressThatChangesWhileTheReceptionIsDownIsNotFollowed` shows that the daemon stays at its old address, with a simulated reception and clock.

- Joining is promised only while both are up. A new address has no deadline.
- `set`, `away` and `leave` exit with 1, and the daemon repeats every request until it is answered (`TestTheArchiveEndsWithTheLastWishesWhateverTheReceptionDoes`).
- Reads, challenges and verdicts never use the reception, and a daemon keeps its listed ways (`TestTheURLFollowsTheHomesAddressAndNothingElse`).
- The provider that has moved answers no challenge at its listed address, where clients would look too. Auditors see what they would see if it were off, so promise 4 makes them fail it. Silence marks no copy lost, and the first pass afterwards gives full pay.

Several receptions would shorten the delay. They have not been built.
