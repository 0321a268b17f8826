# An update dropped the terms that its record left out

**Found by** a model that tried the product as a volunteer would. After a move of house, a record with only the new address lost the payee, capacity and offer of jobs. `rewards` then paid another account, and nothing said so.

**Cause.** A record could not tell "not stated" from "none", and `update` replaced the whole entry.

**Options.**

| option | why not |
|---|---|
| `keys --keep-key` copies the terms from the old record | The old record may be gone, or stale: it would undo what `edit-provider` changed since. |
| Refuse a record that would clear a term | It refuses the commonest update, a new address. |
| Keep a term that is zero in the record | A provider could then never withdraw its offer of jobs by a record. |
| **A record states a term only if its flag was given; an update keeps the rest** | Chosen. Old records omit zero terms, so they read as not stating them, and the format is unchanged. |

`update` and `edit-provider` print every field that changes, from the two versions of the catalog and not from the record.

**The same visit found** that `add` took another provider's address, which pays twice for one copy, and on a clash of names advised `update`, which hands the first party's copies and pay to the second.
A taken address is now refused, and only a record with the member's own key is pointed to `update`. A private address gets a warning and no refusal, since a mesh on a private network is supported, and the archive cannot see the auditors' `--allow`.
Names are not looked up, since the archive may sign offline. `provider check` tests that a name has an IPv4 address.

**Tests.** `internal/archive/members_test.go`.
