# Encrypting again unpublished an ended embargo for good

**Found** by an independent test of clients, by a model. After the manual's steps for a removed member, public paths gave 410, and `publish` refused the same bytes. Unchanged files of older editions gave 404.

**Cause.** A published path was bound to its encrypted item, and so was a file of an old edition. `--encrypt-again` replaced every item.

**Fix.** `--encrypt-again` keeps the items that are published, since anyone has their keys. A published file now has the ID of its plain bytes, and its path is bound to that, so it can return with another item. An old edition reads the same bytes from their newest item.

**Cost.** A new optional field of 32 bytes. A path that the sixth release published gets it at the next `publish`. If such a path has been withdrawn already, it needs a new name. A file of an old edition needs one more look-up.

**Test.** `TestEncryptingAgainKeepsEveryPathReadable`.
