# A change that another command had set aside was called damage

- **Found by** an independent record of requests under faults, by a model, with three depositors on an overloaded machine.
- **Showed:** `repair list` and the service each failed once with "catalog file is damaged", and nothing was.
- **Cause:** readers take no lock. A store knew that a change may be absent if it had set that aside itself, but not if another process had.
- **Fix:** the store looks for the change among the rivals, and reports `ErrDisplaced`. The archive then reads the folder again. A command that meets it later fails, and says to try again.
- **Left:** in the same runs, with about a second for each write, three commands waited over two minutes for the folder's locks. Those [now have a queue](locks-had-no-queue.md). Who held them was not found.
- **Test:** `TestAChangeThatAnotherProcessHasSetAsideIsNotDamage`. The second reading has no test.
