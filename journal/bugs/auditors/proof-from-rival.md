# A server could remember a proof from a rival catalog

**Found by** a model, reading the server's code.

**How it showed.** In a test: a server whose store had a rival in the place of the adopted change gave a proof that does not verify, and went on giving it once the store was right.

**Cause.** It took the catalog's version by number, and proofs are remembered and served as immutable.

**Fix.** The version's root must be the verdict's. Otherwise the answer is 404, which nothing keeps. It costs one comparison.

**Test.** `TestNoProofIsBuiltFromARivalCatalog`.
