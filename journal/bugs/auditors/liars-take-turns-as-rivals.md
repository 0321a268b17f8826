# Five liars kept a new client from getting any verdict

**Found by** an independent test with lying auditors, by a model. One sent an endless unsigned history, and four took turns in naming another charter. `verdict` never ended, and a restarted auditor never caught up.

**Cause.** A search had no time limit while any server disputed the best answer, since each such walk has one of its own. But servers that fail are asked again every 20 s.

**Fix.** Once the search could otherwise end, rivals get 12 s between them. It costs nothing where nobody lies.

**Test.** `TestLiarsThatTakeTurnsAsRivalsCannotHoldASearch`.
