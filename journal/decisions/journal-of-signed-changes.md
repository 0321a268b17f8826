# A journal of the changes that each command signs

**Problem.** A rival or a revocation can set a folder's changes aside. The folder kept one note of its displaced head, and one of overtaken edits, and the first command to read either used it up.
Independent tests by models lost a client's removal, an `unpublish` and a member's removal that way, with exit code 0. One way of going back, that of `keys revoke`, wrote no note at all. And a thief's fetched change passed for the folder's own.

**Options.**

| option | why not |
|---|---|
| Note the head in every place that goes back | It still cannot say whose a change is, and the next such place forgets again. |
| Tell own changes by their key | Several folders may share a key, and catching up needs no key. |
| Check each command's effect | An effect can be rightly reversed by a later change, or be there by chance. |
| Record intents, and replay them | A `publish` would follow another's `unpublish`, and a thief may have written the record. |
| One list of entries, pruned on adoption | Founding anew takes back adopted changes. A list that is never pruned is rewritten at each change. |

**Choice.** `signed/` has one small file for each change that was signed in the folder, with its command. It is written between the signature and the commit.
The catalog already keeps every displaced change in `rivals/`, under the same name. So the lost changes are those in both places that the chain lacks, however they were displaced, and a change that comes back needs no cleaning up. Finding them reads only `rivals/`.

An entry is done with once `place` has signed its names and copies again, and its command has been repeated if it did anything else. The service's entries call nobody.

`submit` and `archive status` fail until then. Other commands fail once, as before, and then warn: a lost `params` should not stop a nightly import. `recover` names the loss and exits with 0, since scripts restore files after it.

**Cost.** One more file and two syncs for each change, beside the three files that the catalog writes. That was counted, and not timed. A script that runs `submit` now fails until a person has acted.
A command counts as repeated by its arguments, and by [a hash of the records or inventory that it read](../bugs/archive/same-words-hid-a-lost-change.md).

`withdrawing.json` stays, since it also covers a takedown that was interrupted before it was signed.
