package mesh

// LinkSize returns how many of n auditors, itself included, an auditor must be
// in touch with for its reads to count. A pass is verified only if that many
// reported on the provider.
//
// It is the least count above three-fifths, and never more than a quorum. Liars
// can ignore pings and still sign, so if it were a quorum they and one crashed
// auditor would choose which reads count. A lower line would let more splits
// fail the providers on their small side.
func LinkSize(n int) int { return min(3*n/5+1, Quorum(n)) }
