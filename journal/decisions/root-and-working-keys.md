# A root key stays offline, and working keys can destroy nothing

> The root is a recovery phrase. Auditors hold working keys to rights and daily limits, a revocation needs no place in the chain, and one command undoes a theft.

## The problem

One key did everything, and every depositor needed it. In a drill a second machine dropped a data set and rotated the key in under two seconds, and `repair status` said that nothing needed repair.
The way back was a new genesis, which every provider had to be given. Three known issues were ways for that key to slip past the search in `import`.

## Where the root lives

| option | outcome |
|---|---|
| A key file, encrypted under the phrase | Not built. The file is lost with the folder, which is when the root is needed. Putting it in the public catalog is no safer than deriving it. |
| **Derived from the phrase** | Chosen. 160 random bits need no stretching, and paper plus the genesis gets everything back. |
| A list of words | Not built. The search must know a phrase in any data, and twelve common words have no anchor. The phrase has a prefix and check digits. |
| Ask for the phrase from the first command on | `init`, `add`, `found` and the first `submit` each need the root. So the configuration folder keeps it until the mesh starts, and a test mesh for good. |

## Which key the charter names

The first thought was to make the charter's `archive` key the root. Daemons that start with `--archive-key`, jobs, and the marks in stores all go by that key, and want the one that works every day.
So it stays the main working key, and the root is in a new field. A charter without the field behaves as before, which is how auditors follow a mesh that has not been upgraded.

The names and the networks were encrypted under keys derived from the one key, with a note in the catalog for each rotation. A thief can drop a note. The charter now carries a keyring, which only the root can change.

## Where each limit is enforced

Rights depend only on a change and the version before it, so they are a rule of the catalog. Daily amounts need the time, and a change has only `not_before`, which its signer chooses. A budget in that time can be spent
from the past or the future. So auditors check amounts when they take a change, over the verdicts of the last day. That also refuses 16 GiB after reading 304 bytes.

"Only the root changes the charter" broke two things. Each change that overtakes scheduled parameters takes them back and signs them again, and a join can raise `batch_providers`. Both would have stopped the service.
A working key may therefore switch between two sets of parameters that the root has listed, and make room for the providers that exist.
That showed a hole: any working key can write what the next change *owes*, and the next command with the phrase would have signed a thief's parameters. Owed parameters now count only if the root listed them.

## Revoking

Auditors cannot set a change aside at any moment, since a verdict in progress reads changes by number. So a revocation takes effect at once for seals and new changes, and the void changes go after the next verdict.
The root's command waits for that, and exits with 0 only when its change is adopted.

## Undoing

| option | outcome |
|---|---|
| Restore version N | Rejected. It loses honest deposits and repairs, and brings back takedowns. |
| Remove the holders that the key added | Rejected. With one key for everything, those include the week's repairs, whose sources may be gone. |
| **Add back, and doubt what the key added** | Chosen. A doubted copy is treated as one with damage, which repair already reads whole. The cost is that reading, of every copy made with the key since N. |

It is not always one change. A thief can list an item again with a wrong size, or write garbage into the records that every change reads. The root then signs one or two changes first that are never due, so a verdict adopts all or none.
The names have one history that only grows, so putting back the head of change N would lose later deposits. The undo adds a snapshot instead, which starts from the paths of change N, follows other keys' edits,
and takes only additions from stolen ones. It reads the heads from the changes, since a thief can delete, overwrite or lengthen any record. An edit that cannot be read is left out and reported, or a thief could block the undo with one.
An undo also takes back the requests that the service granted with the stolen key, and a daemon whose address went back only warned. Daemons now repeat their recent requests.

The week is counted in verdicts that are not thin, and applies to every release, whoever signed it. Exempting the root would need each daemon to find the change that released each copy, and gains only space.

## The search

It stays, since a backup of a home folder has both a key and its wrapping secret. It now unpacks only 256 KiB of a compressed stream that does not begin like a container, and `place` does not search again.
A zip file with LZMA was refused. Letting it pass unsearched would have published keys that were caught before, so it goes to the LZMA decoder that 7z already uses. Zip with PPMd now passes unsearched.

## What it costs

- Leaving takes a week longer, and `provider prune` reads up to 168 verdicts.
- After an upgrade, a rotation or an undo, uploads wait two to three epochs for the new key.
- An undo reads the whole chain, and holds every item that the thief edited in memory. [At full size](../runs/long-histories-and-large-undos.md#an-undo) that took up to 9 GB.
