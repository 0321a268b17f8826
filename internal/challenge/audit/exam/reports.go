package exam

import (
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// Anyone may report damage, and only a read tells a true report from a false one.
// So reports wait in a tree: by the sender's network, from its widest down to one
// host, and then by provider. The branches under each node share its reads equally,
// and the fullest gives way when room runs out. Sending more reports, or sending
// them from more hosts of one network, takes nothing from other networks.

// MaxReports bounds the reports of damage that wait.
const MaxReports = 4096

// The lengths of the prefixes by which addresses are grouped.
var (
	networksV4 = []int{8, 16, 24, 32}
	networksV6 = []int{16, 32, 48, 64}
)

// branchName is a network, or on the last level a provider.
type branchName struct {
	network  netip.Prefix
	provider mesh.ProviderID
}

// reportTree is a node with all that waits under it. The zero value is an empty tree.
type reportTree struct {
	name     branchName
	parent   *reportTree
	waiting  int
	branches []*reportTree
	claims   []batch.Claim              // on the last level, oldest first
	since    map[batch.Claim]mesh.Epoch // when each of those was first put off
}

// report is a claim, and where it waits.
type report struct {
	batch.Claim
	leaf *reportTree
}

// add takes a claim that came by way of the given addresses, nearest first. If the
// tree is then too full, it drops the oldest claim of the fullest branch. It
// refuses the claim, and reports false, if that branch is the claim's own.
func (t *reportTree) add(c batch.Claim, from []netip.Addr) bool {
	leaf := t
	for _, addr := range from {
		lengths := networksV6
		if addr = addr.Unmap(); addr.Is4() {
			lengths = networksV4
		}
		for _, bits := range lengths {
			network, _ := addr.Prefix(bits) // the zero prefix, if there is no address
			leaf = leaf.branch(branchName{network: network})
		}
	}
	if leaf = leaf.branch(branchName{provider: c.Provider}); slices.Contains(leaf.claims, c) {
		return true
	}
	leaf.claims = append(leaf.claims, c)
	leaf.count(1)
	if t.waiting <= MaxReports {
		return true
	}
	fullest := t.fullest()
	if fullest == leaf {
		report{c, leaf}.remove()
		return false
	}
	report{fullest.claims[0], fullest}.remove()
	return true
}

// branch finds or makes the branch of that name.
func (t *reportTree) branch(name branchName) *reportTree {
	for _, b := range t.branches {
		if b.name == name {
			return b
		}
	}
	t.branches = append(t.branches, &reportTree{name: name, parent: t})
	return t.branches[len(t.branches)-1]
}

// count changes the number that wait at a leaf, and cuts off the branches that it empties.
func (t *reportTree) count(by int) {
	for ; t != nil; t = t.parent {
		if t.waiting += by; t.waiting == 0 && t.parent != nil {
			t.parent.branches = slices.DeleteFunc(t.parent.branches, func(b *reportTree) bool { return b == t })
		}
	}
}

// fullest follows the fullest branches down to a leaf. Of equals it takes the newest.
func (t *reportTree) fullest() *reportTree {
	for len(t.branches) > 0 {
		fullest := t.branches[0]
		for _, b := range t.branches {
			if b.waiting >= fullest.waiting {
				fullest = b
			}
		}
		t = fullest
	}
	return t
}

// putOffEpochs is how long a report may wait for the catalog to list its copy. A change is in force two epochs after it is adopted.
const putOffEpochs = 3

// putOff notes that the copy cannot be read in an epoch, and reports whether the report may still wait.
func (r report) putOff(now mesh.Epoch) bool {
	if r.leaf.since == nil {
		r.leaf.since = map[batch.Claim]mesh.Epoch{}
	}
	if _, before := r.leaf.since[r.Claim]; !before {
		r.leaf.since[r.Claim] = now
	}
	return now < r.leaf.since[r.Claim]+putOffEpochs
}

func (r report) remove() {
	delete(r.leaf.since, r.Claim)
	i := slices.Index(r.leaf.claims, r.Claim)
	r.leaf.claims = slices.Delete(r.leaf.claims, i, i+1)
	r.leaf.count(-1)
}

// inTurn lists all reports in the order in which to read them: one from each branch,
// and then the next. Branches go in random order, so that no sender can arrange to be
// first. A leaf's newest goes first, so that a past flood delays nothing.
func (t *reportTree) inTurn(random *rand.Rand) []report {
	order := make([]report, 0, t.waiting)
	for _, c := range slices.Backward(t.claims) {
		order = append(order, report{c, t})
	}
	lines := make([][]report, len(t.branches))
	for i, b := range random.Perm(len(lines)) {
		lines[i] = t.branches[b].inTurn(random)
	}
	for len(lines) > 0 {
		for i, line := range lines {
			order, lines[i] = append(order, line[0]), line[1:]
		}
		lines = slices.DeleteFunc(lines, func(line []report) bool { return len(line) == 0 })
	}
	return order
}
