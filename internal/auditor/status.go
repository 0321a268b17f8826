package auditor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/challenge/audit"
	"github.com/auditmesh/auditmesh/internal/challenge/link"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/revocation"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/score"
	"github.com/auditmesh/auditmesh/internal/system/durable"
)

// StatusPath is where an auditor serves its Status as JSON.
const StatusPath = "v1/status"

// Stopped is the phase of an auditor that waits for its disk to work.
const Stopped replica.Phase = "stopped"

// Status is an auditor's own account of itself. Nothing in it is signed.
type Status struct {
	Mesh    string    `json:"mesh"`
	Genesis mesh.Hash `json:"genesis"`
	// Name is empty if the auditor is not on the roster.
	Name string `json:"name"`
	// Keys are the signing keys that it runs with.
	Keys []keys.SignKey `json:"keys"`
	// NewestRules is the newest version of the scoring rules that its program knows.
	// Releases up to rules 3 leave it out.
	NewestRules uint64 `json:"newest_rules"`
	// Ready says that the auditor takes part and serves clients.
	Ready bool `json:"ready"`
	replica.Status
	Root mesh.Hash `json:"root,omitzero"` // of the final epoch
	// Thin says that the final epoch verified under half of the providers.
	Thin bool `json:"thin"`

	// FetchingHistory says that it has yet to ask for some of the verdicts that it should keep.
	FetchingHistory bool `json:"fetching_history"`

	// Imported and Adopted are numbers of the archive's changes.
	Imported uint64 `json:"imported_change"`
	Adopted  uint64 `json:"adopted_change"`
	// Revocations are those of working keys that count.
	Revocations []revocation.Revocation `json:"revocations,omitempty"`
	// Problems are what the operator could act on, in plain words.
	Problems    []string      `json:"problems"`
	Unreachable []Unreachable `json:"unreachable"`

	// Bulletins is nil in the status of a release that has none.
	Bulletins *suspend.Status `json:"bulletins,omitempty"`

	Audit    audit.Stats `json:"audit"`
	Link     link.Health `json:"link"`
	DiskFree uint64      `json:"disk_free_bytes"`
	Traffic  Traffic     `json:"traffic"`
}

// Unreachable is an auditor of an open epoch or of the pending roster that is not connected.
type Unreachable struct {
	Name string       `json:"name"`
	Key  keys.SignKey `json:"key"`
	Peer string       `json:"peer"`
	Why  string       `json:"why"`
}

func (n *node) ready() bool {
	snap := n.snapshot.Load()
	return snap != nil && snap.Recovered && n.hung() == nil
}

// name returns this auditor's name, or "" if neither of the next two epochs has its key.
func (n *node) name() string {
	latest := n.latest.Load()
	for _, roster := range []mesh.Roster{latest.after.Roster, latest.next.Roster} {
		if i := slices.IndexFunc(roster, n.isSelf); i >= 0 {
			return roster[i].Name
		}
	}
	return ""
}

func (n *node) status() Status {
	latest := n.latest.Load()
	s := Status{
		Mesh: n.cfg.Genesis.Name, Genesis: n.mesh, Keys: n.cfg.signKeys(), Ready: n.ready(), FetchingHistory: !n.history.tried.Load(),
		NewestRules: cmp.Or(n.seams.NewestRules, score.NewestRules), Imported: n.catalog.Head().Seq, Adopted: latest.table.After.Catalog.Seq,
		Problems: n.problems(), Audit: n.runner.Stats(), Link: n.runner.Health(), Traffic: n.Traffic(),
		Bulletins: new(n.bulletins.current()), Revocations: n.revocationsInForce(),
	}
	s.Problems = append(s.Problems, networkProblems(s.Link, s.Audit.CutOff)...)
	if why := n.history.doubtProblem(); why != "" {
		s.Problems = append(s.Problems, why)
	}
	if asksNobody(s.Audit, n.schedule.Slots) {
		s.Problems = append(s.Problems, "it has been able to make no challenge since it started; check --source, and this machine's routes")
	}
	if snap := n.snapshot.Load(); snap != nil {
		s.Status = snap.Status
	} else {
		s.Auditors, s.Quorum = len(latest.next.Roster), latest.next.Roster.Quorum()
		s.Late = max(n.now().Wall.Sub(n.schedule.Cutoff(latest.table.Epoch+1)), 0)
		s.Phase, s.Why = Stopped, "this auditor takes no part until it has read its records and can write more"
	}
	if n.hung() != nil {
		s.Phase, s.Why = Stopped, "this auditor takes no part until its disk answers"
	}
	if s.Final = latest.table.Epoch; latest.certificate != nil {
		s.Root, s.Thin = latest.certificate.Root, latest.table.Thin()
	}
	s.Name = n.name()
	records := slices.Concat(latest.next.Roster, latest.after.Roster)
	if pending := n.pending.Charter(); pending != nil {
		records = append(records, pending.Roster...)
	}
	s.Unreachable = unreachable(records, n.network.States())
	s.DiskFree, _ = durable.FreeBytes(n.cfg.DataDir) // 0 if the disk cannot be asked
	return s
}

// asksNobody reports whether an auditor has reported for an epoch or more, and made none of its challenges.
func asksNobody(s audit.Stats, slots int) bool {
	return s.Batches >= uint64(slots) && s.NotAsked > 0 && s.Passed+s.NoAnswer+s.BadData == 0
}

func unreachable(roster []mesh.Auditor, states []peer.State) []Unreachable {
	why := map[keys.SignKey]string{}
	for _, state := range states {
		if !state.Connected {
			why[state.Key] = cmp.Or(state.Trouble, "it has not connected yet")
		}
	}
	list := []Unreachable{}
	for _, a := range roster {
		if key := a.Keys.Sign; why[key] != "" {
			list = append(list, Unreachable{a.Name, key, a.Peer, why[key]})
			delete(why, key)
		}
	}
	return list
}

// A trouble is a task that fails for now, and is being tried again.
type trouble string

const (
	troubleDisk    trouble = "cannot write to the disk"
	troubleCatalog trouble = "cannot bring the catalog up to date"
	troubleCompute trouble = "cannot compute the verdict"
)

type troubles struct {
	mu     sync.Mutex
	causes map[trouble]error
}

// report records the latest outcome of a task, logs it if it differs from the
// one before, and reports whether it did.
func (n *node) report(what trouble, err error) bool {
	n.checkCatalog(err)
	t := &n.troubles
	t.mu.Lock()
	defer t.mu.Unlock()
	changed := (t.causes[what] == nil) != (err == nil)
	if t.causes == nil {
		t.causes = map[trouble]error{}
	}
	switch t.causes[what] = err; {
	case changed && err != nil:
		n.log.Warn(string(what), "error", err)
	case changed:
		n.log.Info("a problem has ended", "problem", string(what))
	}
	return changed
}

func (n *node) problems() []string {
	n.troubles.mu.Lock()
	defer n.troubles.mu.Unlock()
	problems := []string{}
	for _, what := range slices.Sorted(maps.Keys(n.troubles.causes)) {
		if err := n.troubles.causes[what]; err != nil {
			problems = append(problems, fmt.Sprintf("%s: %v", what, err))
		}
	}
	if err := n.hung(); err != nil {
		problems = append(problems, fmt.Sprintf("%s: %v", troubleDisk, err))
	}
	if seq := n.pending.FirstUnsupported(); seq != 0 {
		problems = append(problems, fmt.Sprintf("change %d needs scoring rules that this program lacks; upgrade it", seq))
	}
	if why := cmp.Or(n.heldUpRoster(), n.passedOver()); why != "" {
		problems = append(problems, why)
	}
	if why := n.bulletins.problem(); why != "" {
		problems = append(problems, why)
	}
	return problems
}
