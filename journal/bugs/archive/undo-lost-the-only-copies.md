# An undo lost the only copies of an adopted import

**Found** by an independent test of the fixes to `place`, by a model. The service uploaded an adopted import, `place` exited with 0, and the files were deleted. The operator undid the main key before the next verdict. The file then had no holder, although daemons had its bytes.

**Cause.** The undo marked all that the stolen key had signed in the folder as settled, so that none of it would be signed again. That included the copies.

**Fix.** Those changes are marked as distrusted. `place` and the service list their copies again only for an item that is still listed and has no holder, and only those that they can read whole. A person is still told of the rest.

**Cost.** A thief who used the folder may have chosen those providers among the mesh's members. Copies that a verdict had adopted stay in the same way.

**Test.** `TestAStolenKeysCopiesAreListedAgainOnlyForAnItemThatHasNoOther`, which fails without the fix.
