# A search or the archive's word still allowed a second root

**Found by** an independent test on real processes, by a model, of [the fix for restored auditors](../auditing/silence-taken-for-proof.md). Each case gave two certified roots, and none with its trigger left out.

## The search ended before every server had answered

| case | cause |
|---|---|
| Four auditors were restored with `--bootstrap` at a mirror that answered in 5 s. One backup was a verdict later than the others. | The search is the one that clients use. Once it has any later head it stops waiting for slow servers, and the later backup gave it one. |
| Three founders were restored with `--bootstrap` at a mirror that was one verdict behind. That verdict named nine running newcomers, which answered after 3 s. | The search counted as done before the verdict that named them had been fetched. |

Now only a search that finds nothing later counts, since only that one waits for every server. A fetched verdict that names new auditors calls for a new search.
An option to make the search wait for slow servers would have fixed only the first case.

An auditor that starts behind now asks every server at least twice. Running peers still vouch for it after 0.6 s.

## The founding word stayed owed after the mesh had started

Only the founding word itself, or a later `submit` that saw a verdict, removed the note. A mesh could start without either: on `archive vouch --epoch 0`,
or after a `submit` that reached two of four auditors, which passed the catalog on. When three were later emptied and the fourth was down, a plain `submit` gave the word.

Now the note goes before any word leaves the folder. It also goes after a delivery that finds a verdict, or that reaches too few auditors of which one started in time.
If such a mesh then does need the word and a seat is silent, a person gives it.

## `archive vouch` ignored a mirror that did not answer

With `--server` at a mirror that refused connections, it said nothing and gave the word. It now refuses unless each named mirror proves a verdict.

## What remains

A copy of the archive's folder from before the mesh started still owes the founding word. The manual says to delete the note.
