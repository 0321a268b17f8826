# Private folders have names of their own, and only the root says who reads them

**Problem.** Everything stored was public, so an archive with patients' data or an embargo could not use the mesh. Encrypting the files is the easy part. Every working key that may store reads the archive's names and writes nearly any record.
A stolen one was to open nothing, names and hashes included, and was not to join a group or redirect a later import.

## Where the names go

| option | why not |
|---|---|
| In the archive's tree, with each path hashed under a key | Order and folders are lost, or their shape leaks. Members have no working key, so they need a second list anyway. |
| One encrypted list for each folder | Each import uploads all of it, and each `get` downloads all of it: about 100 MB for a million files (estimated). |
| **A tree of the folder's own, and one blind entry for each item in the archive's** | Chosen. `import` and `restore` run unchanged on the inner tree. Placing, repair, codes by folder, drops, races and undo run unchanged on the outer one, with no key. |

Each import's index is a new path, and not a new version of one. An undo keeps the paths that a stolen key added, so the staff's own imports with that key survive it.

## Who may import

With only the group's public key, an ingest machine could deposit and not read. But it must know what is unchanged, so it would keep the names in the clear beside its working key. And anyone with that public key could forge a list of names.
So the importer is a member, and indexes are sealed with a secret. The price is that there are no write-only depositors.

## Where the members go

In the charter, which only the root edits, each member would add about 2.5 kB that every client downloads. As records, a member proves only its own grant. Auditors refuse those kinds from every working key.
Grants use HPKE with the same hybrid as age, since that can derive a key from a seed. So a member's key is an ordinary key file, which the search for secret keys finds.

## Ending an embargo

| option | why not |
|---|---|
| Publish the folder's key | It opens earlier versions, deleted files and later imports. |
| Import again in the clear | It uploads everything again, and needs the originals. It stays available as `--public --as`. |
| **Publish each present file's own key** | Chosen. It is an ordinary publication, with its bindings and its undo. Readers must decrypt, so `Lookup` gives such a file an ID that no item has. An older program then fails, and never takes encrypted bytes for the file. |

## Refusing jobs

A look at the start of every input would double a batch's requests. So an encrypted item is padded to one size in 256, at 128 bytes on average, and the client looks only at inputs of such a size.

## Speed

`import` on four cores of a busy machine, from a warm cache, with no provider. Each figure is the middle of three runs, in seconds.

| | 4 files of 200 MiB | 10,000 of 4 KiB |
|---|---|---|
| in the clear, which writes no file | 0.60 | 0.42 |
| `cp` and `sync`, the least that a spool costs | 0.97 | 0.50 |
| private, with a sync for each file | 1.37 | 4.92 |
| private, with one `syncfs` (a later run, in which the first row was 0.64 and 0.57) | 1.60 | 2.66 |

Large files take about the sum of the first two rows. Small ones take two and a half times that sum. The rest was not profiled; each needs an ML-KEM encapsulation.

## Wrong guesses

- A file kept its item whenever the catalog listed a holder. So after a lost stripe no import could save it, though a public file is stored again from its original. The import now asks the verdict.
- A takedown knew only item IDs, and equal private files have different ones. It now searches every group, and records a keyed hash, since the plain one must not become public.
- An overtaken import was reported once. Its files then had no names, and the next `place` exited with 0. Now the next import joins the two indexes, and `place` fails until then.
- The next index took the highest number plus one, so a thief could use up the numbers. An index's version lay outside its seal, so rubbish passed for a newer format, and blocked the folder.
