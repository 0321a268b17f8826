# Two auditors that kept their keys and moved to new addresses stopped the mesh

**Found by** an independent test of the operator's procedures, and repeated by one of open leads, both by models.

**How it showed.** Two of four restarted at new addresses, and the archive updated their records. All four held the change, and no verdict came.

**Cause.** Only one of each pair dials, and only at an adopted address. The movers were needed for the verdict that would have adopted theirs.

**Fix.** A seat is also dialled at the addresses that later or pending records give to its ID, key or name. The handshake still requires the seat's key.

**Cost.** A dead address can delay each attempt at the next by 2 s.

**Tests.** `TestAuditorsThatRestartAtNewAddressesAreFoundThere`, with and without new keys and IDs, and `TestAMemberIsFoundAtAnotherOfItsAddresses`.
