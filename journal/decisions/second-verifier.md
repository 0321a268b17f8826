# A second verifier, written from the protocol pages

> A second verifier, written from the protocol pages, tests those pages.

## Problem

Tests that share a decoder with the product cannot show that [protocol.md](../../docs/reference/protocol.md) is enough to write another.
So the TypeScript verifier was written from that page and [catalog-format.md](../../docs/reference/catalog-format.md), without the Go
encoders. The only other sources were the JSON of the vectors, and the Go fixtures with their type comments.

## What happened

On the first run every head, certificate, roster change and tampered case behaved as the vectors say. No byte layout in the
pages was wrong. One real bug showed, in searching a stored map. The gaps were in what the pages left unsaid:

| gap | how it showed | the pages now say |
|---|---|---|
| how to search a stored map | a prefix query was refused when its first match began a page and equalled the prefix | the row before may be on the page before |
| hex in JSON was "lower-case" | `auditmesh check` took a genesis with upper-case hex, which this verifier refused | either case is read |
| missing fields in a genesis | by trying `auditmesh check`: a missing parameter is 0 and not its default, which changes the fingerprint | so |
| limits on the schedule | 16 slots had to be guessed from the encoding of votes | the limits |
| numbers over 2^53 | the obvious JavaScript decoder refuses them, so one auditor's `catalog` could break every grid | round them, and hash the bytes as read |
| a known root is "nothing new" | its list of signers is then unchecked, and the page shows that list | keep the stored head |
| whether a batch's signature must be checked | one section let a reader skip it, and another did not | in a proof, yes; to add up outcomes, no |
| each BLS key had to be in its subgroup | it was the largest cost of the [first view](explorer-first-view.md) | the sum is enough for a charter's keys |
| an empty map's proof in a batch proof | empty bytes, as in an excerpt, or no rows? The vectors have the latter | no rows |
| `forked_at`, `slots`, `accused`, the totals, and whether `id` is the key | named and never defined | their meanings |
| the "key" of a child in a catalog tree | children have none | it is the child's four bits |

The second and third rows are disagreements that no vector covers, since a Go program wrote all the vectors' JSON. Go also
refuses some geneses that this verifier reads, such as one with three auditors. A pinned fingerprint makes that harmless.

## Choices

- **One path for answers.** A question is answered from proved facts, which come from a server's proof or from ranges of a
  mirror's files. The tests ask every vector's question both ways, with and without ranges.
- **The highest epoch in Node is a file's name.** Node has no file lock, and with one file a slow process could overwrite a
  higher epoch. With a file for each epoch the highest wins. In browsers one IndexedDB transaction does the same.
- **No VRF.** `@noble/curves` has no ECVRF, and a quorum has checked every batch under a certified root.
