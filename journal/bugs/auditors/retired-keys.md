# Retired keys misled clients that could have told

**Found by** an independent check, by a model, of [what was thought impossible](../scoring/two-worlds.md).

**How it showed.** A client that held a later verdict took a retired quorum's second root for one of that quorum's own epochs. A new client that reached
both them and the mesh took whichever had the higher epoch, or from `At` and `Next` whichever answered first. Mirrors copied such verdicts, and auditors fill their history by the same call.

**Cause.** Each head was followed from the genesis by itself, and never compared with another.

**Fix.**

- An earlier verdict needs more than `f` signers from the known roster, or the chain of roots from a verdict that has them. Go and TypeScript both do this.
- A Go client whose record is over two epochs old asks every server before it believes one. A roster that signs past its own handover is passed over, and two different handovers are `ErrTwoHistories`.
- Mirrors and auditors take only the root that the next kept verdict names. Where a mirror keeps none, it goes by the first rule.
  At first it took any there, so one missing epoch let in the retired auditors' history, as a later test of the clients found. Now it leaves out what it cannot tie, and exits with 1.

The first version counted signers without checking the other signers' proofs of possession. A forged charter could then have listed today's auditors beside a key that cancels theirs.
Always walking the chain was rejected: any change of a parameter would have cost a request for each epoch, and any gap all that lies before it.

**Cost.** Once half of the roster or so has been replaced, an old verdict takes one request for each epoch up to that change, once for a process. It is refused if no server has one of those heads.
A new or long-absent client asks all auditors and not a third, waits 2 s for silent ones, and up to 10 s for one that claims another history.

**What remains.** A client that is shown only the retired keys' history, or gets no proof of the true one in those times, is misled, and its record then keeps it so. The TypeScript verifier has one server, so this is its case until it remembers a verdict of the new roster.
Retired keys that sign a handover of their own stop a new client, until it is given only true servers.

**Tests.** `client/retired_test.go`, `internal/access/remote/earlier_test.go` and `web/verifier/test/retired.test.ts`.
