# After a loss of names, an import vouched for folders that it could not see

**Found by** an independent test of the clients, by a model. A folder that only the archive had lost part of its names. After an import of the folder above, as the message advises, `restore` gave 158 of its 3,002 files and exited with 0. So did `restore --deleted`.

**Cause.** Any later import above a path ended the doubt about it, though an import speaks only for what it finds.

**Fix.** It ends the doubt only for a path that was there at that import, and never for `restore --deleted` or `files --all`. A drop or a backup still does.

**Cost.** Without a backup, those commands give all that is left and fail, for good.

**Test.** `TestAnImportEndsNoDoubtAboutWhatIsDeleted`.
