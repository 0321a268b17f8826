# A change that arrived at cutoff kept the epoch's earlier ones from being adopted

**Found by** an independent check of recorded requests against the promises, by a model.

**How it showed.** With one of four auditors down, a change reached two of the others just before they sealed. The verdict adopted nothing, though all three had held earlier changes for seconds.

**Cause.** A seal names only its newest change. Seals that name N, N+1 and N+1 reach N by number, but only one vouches for N's hash, and it could be a liar's.

**Fix.** An auditor that sees this amends its seal: it signs the same listing again, with its own change N. The rule for a valid value is unchanged, and so are all formats.
Promise 2 rests only on a seal's listing, so two versions of it do no harm. At a start, a seal that a peer shows is compared by its listing alone.
Released programs ignore an amendment, and accept a proposal that has one. They send none, so the fix needs more than `f` that name N or have upgraded.

**Cost.** Such an epoch closes a round trip later, or up to 1 s later if seals or amendments do not come. Other epochs are as before.

**Tests.** `TestAVerdictAdoptsTheNewestChangeThatAQuorumReaches`, and the others in `internal/agree/replica/amend_test.go`.

**Options that lost.** Seals that list their ancestors need a new format, which old and new programs could not share. Naming only changes of a certain age moves the boundary and keeps the fault.
Naming the oldest change after a verdict that adopts nothing still loses an epoch.
