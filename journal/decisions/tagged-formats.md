# Tagged fields, typed records and one upgrade command

## The problem

Signed formats had no room for a new field, because every program had to follow every mesh and refused what it did not know. A charter had exactly 15 parameters.
So features hid in old fields: settings in the IDs of false one-byte items, a job's features above bit 40 of its memory limit, a count in a set that no rule read.
A review of the code found seven such places, and most known bugs of that release were guesses that one more signed field would have removed.

The rules rose by themselves once all auditors knew them. That took 477 lines and 371 of tests, with two notes in the folder, a way to find each again in the chain, and a pair of extra changes after every command while a raise waited.

## What was built

- **Fields.** A list of (tag, bytes) by rising number. The tag's low bit says whether the field is required. It is kept in its encoded form as a string, so containers stay comparable and unknown fields survive with no code.
- **Records.** A kind byte and a 31-byte ID, in the same tree as the providers. Auditors keep values as opaque bytes, so a new kind needs no new auditor.
- **The break** is in the charter: version 2 goes with rules 7, and with nothing else.
- **`archive upgrade`** checks, and then signs one change with the new charter and every conversion.

## Options that lost

None of the first four was built. They lost on a count of what each would change.

| option | why not |
|---|---|
| A third tree for records | It needs a new header, root, tree-file head and proof, in Go, TypeScript and the history checker. In the providers' tree none of those changes, and a proof that an old catalog has no record comes for free. The cost was that the decoded list of providers was cached by that tree's hash, so each edit of a record would have decoded 40,000 providers again. It is now cached by the hash of the subtree that has only providers. |
| Range proofs for listing a kind | A crit-bit proof already shows every fork above its leaf. Asking for the other side of each gives a complete list with the one proof format, at one request for each record. A client that needs millions must fetch the changes. |
| Refusing a malformed optional field | A release that knows the field would refuse a batch that an earlier one accepts, and a lying auditor could split the two. So it reads as absent. |
| Converting in several changes | A crash or a lost folder between them leaves a mesh half converted, and every reader must cope with that. |
| Asking each daemon's version before a copy | This was built first: a `GET /healthz` for each target. It had to guess what a 404 or a timeout means, and a test's plain server was taken for an old daemon. Now permits and orders have version 2, with the old layout. An old daemon refuses them, which costs no request and no guess. Only `archive upgrade` still asks. |
| Keeping `params rules=N` | A change of rules may need a conversion, so there is one way to make it. |

## What went wrong

- The new batch was first "version 4 and fields". Code that tested `version >= 4` then turned the public deal of rules 5 back on, and a provider could again tell which copies would be asked for. `TestPromise4AProviderCannotTellWhichCopiesWillBeAskedFor` caught it before the default changed. Version 5 has no turns.
- `Fields` has no exported member, so `encoding/gob` refused it, and no job reached the sandbox for five minutes. The tests of the changed packages did not show that.
- A tagged job in a batch of an older version would void an honest auditor's batch. So auditors refuse such a record when a client hands it in.

## What it costs

- A batch of version 5 is one byte shorter without the set that it replaces, and one longer with its count of fields. A job's record grows by two bytes and its program by one.
- Generations of the catalog are rewritten whole, records included. With hundreds of millions of records that will need its own measurement. `Draft.Records` is a map, so such a load must come in many changes.
- The new program still reads settings in their old form, since auditors and daemons upgrade before the archive. That is `settings/old.go`.
- Before the switch, a daemon of the new program takes a changed list of relays only from a verdict, up to an epoch later than from the reception.
- The room that the upgrade asks for, the largest daemon's holdings or a twentieth of all copies, rests on the assumption that 5% of volunteers leave in a month.
