# A file whose attributes could not be listed was restored open to its group

**Found by** an independent test of backup and restore, by a model.

**Cause.** `import` then skipped the access control list too, and the mode's group bits, which are that list's mask, were restored as a grant.

**Fix.** It asks for the list by name in any case. If that fails too, it records the mode without the group's bits, and says so.

**Cost.** From a mount that fails every call for attributes, groups get no permissions back.

**Test.** `TestAnAccessControlListIsImportedThoughTheAttributesCannotBeListed`. No test has a mount on which both calls fail.
