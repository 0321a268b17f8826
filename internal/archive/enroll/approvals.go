package enroll

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// approvalsFile is only in the folder of the service. If it is lost or damaged, the requests are listed again when they are repeated.
	approvalsFile = "approvals.json"
	maxApprovals  = 1000
	// approvalLasts is how long a request stays listed once its sender has stopped repeating it.
	approvalLasts = 7 * day
)

// A Decision is a person's word on a request.
type Decision string

// The decisions.
const (
	Undecided Decision = "waiting"
	Approved  Decision = "approved"
	Declined  Decision = "declined"
)

// An Approval is a request that a person may decide: a join if the policy says so, or a change of payee.
type Approval struct {
	Key keys.SignKey `json:"key"`
	// Joins is false for a change of payee.
	Joins      bool         `json:"joins"`
	Name       string       `json:"name"`
	Payee      string       `json:"payee"`
	Capacity   uint64       `json:"capacity"`
	Invitation uint32       `json:"invitation"`
	Network    netip.Prefix `json:"network"`
	FirstAsked time.Time    `json:"first_asked"`
	LastAsked  time.Time    `json:"last_asked"`
	Decision   Decision     `json:"decision"`
}

// Approvals has such requests by their codes. A code covers the key, the name and the payee, and the provider is told it.
type Approvals map[string]Approval

// ask returns nil once an entry may be listed, and otherwise notes that it waits. A decision is used once.
//
// A verdict pays its epoch to the payee in the newest catalog. So a new payee also waits for the
// verdict of the epoch in which it was asked for, and a stolen key gets nothing that was earned before.
func (list Approvals) ask(e entry, joins, byHand bool, at Moment) error {
	sum := mesh.Sum("enroll/approval", e.Key[:], []byte(e.Name+"\n"+e.Payee))
	code := fmt.Sprintf("%x", sum[:8])
	listed, found := list[code]
	if !found {
		// The auditors' clocks say which epoch has begun. It is later than the last verdict's in any case.
		asked := slices.MaxFunc([]time.Time{at.Now.Add(at.Skew), at.Judged.Add(time.Nanosecond)}, time.Time.Compare)
		listed = Approval{FirstAsked: asked.UTC(), Decision: Undecided}
	}
	var reason error
	switch {
	case listed.Decision == Declined:
		delete(list, code)
		return errors.New("a person at the archive has declined the request")
	case byHand && listed.Decision != Approved:
		reason = fmt.Errorf("it waits for a person at the archive to approve it, under the code %s", code)
	case !joins && at.Judged.Before(listed.FirstAsked):
		reason = errors.New("a new payee is listed after the verdict of the present epoch")
	default:
		delete(list, code)
		return nil
	}
	list.forget(e.Key) // so that one key cannot fill the list
	if joins && len(list) >= maxApprovals {
		return delay{errors.New("too many requests wait for approval at the archive")}
	}
	list[code] = Approval{e.Key, joins, e.Name, e.payee(), e.Capacity, e.Invitation, e.network, listed.FirstAsked, at.Now.UTC(), listed.Decision}
	return delay{reason}
}

// forget removes what a key has asked for, with its wait and any decision on it.
func (list Approvals) forget(key keys.SignKey) {
	maps.DeleteFunc(list, func(_ string, listed Approval) bool { return listed.Key == key })
}

// ReadApprovals returns the requests that wait in an archive's folder.
func ReadApprovals(a *archive.Archive) Approvals {
	var list Approvals
	if found, _ := a.ReadNote(approvalsFile, &list); !found || list == nil {
		return Approvals{}
	}
	maps.DeleteFunc(list, func(_ string, listed Approval) bool { return a.Now().Sub(listed.LastAsked) > approvalLasts })
	return list
}

// Approve records a decision on some requests. The service acts on it when the provider next repeats its request.
func Approve(a *archive.Archive, decision Decision, codes ...string) error {
	if err := a.Exclude(); err != nil {
		return err
	}
	defer a.Close()
	list := ReadApprovals(a)
	for _, code := range codes {
		listed, found := list[code]
		if !found {
			return fmt.Errorf("no request with the code %q waits in this folder", code)
		}
		listed.Decision = decision
		list[code] = listed
	}
	return a.WriteNote(approvalsFile, list)
}
