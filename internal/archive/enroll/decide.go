package enroll

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/settings"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/invitation"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/format/request"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	day = 24 * time.Hour
	// requestsADay bounds what one provider adds to the chain of changes, which is kept for good.
	requestsADay = 100
)

// An Asked is a request whose signature is verified, with what was found out about it.
type Asked struct {
	request.Request
	Key keys.SignKey
	// From is the address that it came from.
	From netip.Addr
	// Unreached says why no daemon with the key answered at the URL that it asks for.
	Unreached error
	// Vacated means that no other provider that is listed at that URL's address answers there.
	Vacated bool
}

// A Moment is the time of a decision.
type Moment struct {
	Now time.Time
	// Judged is the end of the last epoch that has a verdict.
	Judged time.Time
	// Skew is how far the auditors' clocks may be ahead of Now.
	Skew time.Duration
}

// A delay is a reason not to grant a request yet. Any other error refuses it for good.
type delay struct{ error }

// Decide grants or refuses a request. It adds those that need a person's approval to the list.
// The answer holds only once a quorum of auditors has the register's draft.
func (r *Register) Decide(q Asked, at Moment, approvals Approvals) request.Answer {
	was := entry{Provider: catalog.Provider{ID: mesh.ProviderID(len(r.entries)), Key: q.Key, Retired: true}}
	id, known := r.byKey[q.Key]
	if known {
		was = r.entries[id]
	}
	answer := func(e entry, outcome request.Outcome, reason string) request.Answer {
		return request.Answer{Outcome: outcome, Reason: reason, Name: e.Name, Last: e.LastRequest}
	}
	switch {
	case q.Number > uint64(at.Now.Add(request.MaxSkew).UnixMilli()) || q.Number < uint64(at.Now.Add(-request.MaxSkew).UnixMilli()):
		return answer(was, request.Waiting, "the request's time is over a day from the archive's; set this machine's clock")
	case q.Number == was.LastRequest && !was.LastRefused && r.shows(was, q, at.Now):
		return answer(was, request.Done, "")
	case q.Number <= was.LastRequest:
		return answer(was, request.Stale, "the archive has already answered this request, or a later one")
	}
	numbered := was.withRequest(q.Number)
	if numbered.RequestsThatDay > requestsADay {
		return answer(was, request.Waiting, fmt.Sprintf("a provider may make %d requests a day", requestsADay))
	}
	is, err := r.apply(numbered, q, at.Now)
	if err == nil {
		err = r.checkApproved(was, is, at, approvals)
	}
	if _, delayed := errors.AsType[delay](err); delayed {
		return answer(was, request.Waiting, err.Error())
	}
	if q.Payee != nil { // it replaces any payee that was asked for earlier
		approvals.forget(q.Key)
	}
	if err != nil {
		if numbered.LastRefused = true; known { // so that a replay is not granted once the reason has gone
			r.put(numbered)
		}
		return answer(numbered, request.Refused, err.Error())
	}
	r.put(is)
	return answer(is, request.Done, "")
}

// shows reports whether an entry is as a request asks. Two folders with one key can give different requests the same number.
func (r *Register) shows(e entry, q Asked, now time.Time) bool {
	is, err := r.apply(e, q, now)
	// An absence counts from when it is granted, so a repeat would end a little later.
	sameAbsence := time.Unix(is.AwayUntil, 0).Sub(time.Unix(e.AwayUntil, 0)).Abs() < time.Hour
	return err == nil && is.Provider == e.Provider && is.Leaving == e.Leaving && is.trialRate == e.trialRate && sameAbsence
}

func (e entry) withRequest(number uint64) entry {
	if perDay := uint64(day.Milliseconds()); number/perDay != e.LastRequest/perDay {
		e.RequestsThatDay = 0
	}
	e.LastRequest, e.LastRefused = number, false
	e.RequestsThatDay++
	return e
}

// apply returns an entry as a request would leave it. A newcomer begins as a retired provider with no name.
func (r *Register) apply(was entry, q Asked, now time.Time) (is entry, err error) {
	is = was
	switch {
	case was.Kind != catalog.Daemon:
		return is, errors.New("the archive lists this key for a stock server, and only the archive can change that")
	case q.Join != nil:
		if is, err = r.join(was, q, now); err != nil {
			return is, err
		}
	case was.Name == "":
		return is, errors.New("no provider has this key, and joining needs an invitation")
	case was.Retired && q.Leave != nil && *q.Leave:
		is.Vanished, is.Left = false, was.Left || was.Vanished
		return is, nil
	case was.Retired && was.Left && q.Leave != nil:
		if is.Retired, is.Left = false, false; q.URL == nil && r.addresses[archive.AddressOf(is.URL)] > 0 {
			return is, fmt.Errorf("another provider is now listed at %s; join again", is.URL)
		}
	case was.Retired && was.Vanished && q.URL != nil:
		is.Retired, is.Vanished = false, false
	case was.Retired && was.Vanished:
		return is, delay{errors.New("this provider was retired while it was off; start its daemon, and it is listed again")}
	case was.Retired:
		return is, errors.New("this provider is retired; it can join again with an invitation")
	}
	is.URL, is.Payee, is.RunsJobs = *cmp.Or(q.URL, &is.URL), *cmp.Or(q.Payee, &is.Payee), *cmp.Or(q.RunsJobs, &is.RunsJobs)
	is.Leaving, is.trialRate = *cmp.Or(q.Leave, &is.Leaving), *cmp.Or(q.TrialRate, &is.trialRate)
	if q.Capacity != nil {
		if is.Capacity, is.SetCapacity = *q.Capacity, true; is.Capacity == 0 {
			return is, errors.New("the capacity must be over 0; to hold nothing, leave")
		}
	}
	if q.AwayUntil != nil {
		if is.AwayUntil, err = r.absenceEnd(*q.AwayUntil, q.Number, now); err != nil {
			return is, err
		}
	}
	if err := cmp.Or(is.Check(), checkTrialRate(is.trialRate)); err != nil {
		return is, err
	}
	if q.URL != nil { // the daemon sends these itself, so they come from where it is
		is.network = networkOf(is.URL, q.From)
		if err := r.checkAddress(was, is, q); err != nil {
			return is, err
		}
	}
	return is, r.checkLimits(was, is)
}

// plainName keeps strangers from choosing names that look like another's, or like a flag or a provider's number.
var plainName = regexp.MustCompile(`^[a-z][a-z0-9._-]{0,62}$`)

func (r *Register) join(e entry, q Asked, now time.Time) (entry, error) {
	if q.URL == nil || q.Capacity == nil || q.Leave != nil {
		return e, errors.New("a request to join needs an address and a capacity, and cannot ask to leave")
	}
	if err := (keys.Public{Sign: q.Key, VRF: keys.VRFKey(q.Key)}).CheckCurve(); err != nil {
		return e, err
	}
	pass, err := invitation.OpenPass(q.Join.Pass, q.Key)
	if err != nil {
		return e, err
	}
	// A provider in service keeps its invitation, so it cannot get a second copy beside its owner's other machines.
	if e.Retired && !e.Vanished || e.Invitation == 0 {
		if e.Invitation, err = r.admit(pass.Invitation, e.Invitation, now); err != nil {
			return e, err
		}
	}
	name := cmp.Or(q.Join.Name, e.Name, fmt.Sprintf("provider-%x", q.Key[:5]))
	switch _, taken := r.byName[name]; {
	case name == e.Name:
	case e.Name != "":
		return e, fmt.Errorf("this key belongs to provider %q, and a name cannot be changed", e.Name)
	case taken:
		return e, fmt.Errorf("another provider has the name %q; choose another", name)
	case !plainName.MatchString(name):
		return e, fmt.Errorf("the name %.80q must begin with a letter, and have at most 63 lower-case letters, digits, dots, hyphens and underscores", name)
	}
	if e.Name == "" { // its line is taken for thin until its daemon has measured it
		e.trialRate = settings.LeastTrialRate
	}
	e.Name, e.Retired, e.Leaving, e.Vanished, e.Left, e.AwayUntil = name, false, false, false, false, 0
	return e, nil
}

// admit returns the number of the invitation with a key, if it admits a provider that has used invitation had before.
func (r *Register) admit(key keys.SignKey, had uint32, now time.Time) (uint32, error) {
	for number, inv := range r.invitations {
		if inv.Key != key {
			continue
		}
		used := r.uses[number]
		if number == had {
			used--
		}
		return number, checkUsable(inv, used, now)
	}
	return 0, errors.New("the archive's catalog does not list this invitation; ask for a new one")
}

func checkUsable(inv settings.Invitation, used int, now time.Time) error {
	switch {
	case inv.Revoked:
		return errors.New("the invitation is revoked")
	case now.After(inv.Expires):
		return fmt.Errorf("the invitation expired on %s", inv.Expires.Format(time.DateOnly))
	case used >= int(inv.Uses):
		return errors.New("the invitation is used up")
	}
	return nil
}

// absenceEnd returns the end of an absence by the archive's clock, which the provider's may be hours from.
func (r *Register) absenceEnd(until time.Time, number uint64, now time.Time) (int64, error) {
	switch length := until.Sub(time.UnixMilli(int64(number))).Truncate(time.Millisecond); {
	case length <= 0:
		return 0, nil
	case length > r.policy.LongestAbsence:
		return 0, fmt.Errorf("the archive waits for at most %.4g days; announce a shorter absence, or leave", r.policy.LongestAbsence.Hours()/24)
	default:
		return now.Add(length).Unix(), nil
	}
}

// networkOf prefers the address in a URL, which the service has dialed itself, to the reception's word.
func networkOf(url string, from netip.Addr) netip.Prefix {
	if own, err := netip.ParseAddr(relayed.OwnHost(url)); err == nil {
		return mesh.Network(own)
	}
	return mesh.Network(from)
}

// checkAddress lets a provider take over an address that another has vacated, since homes get each other's IP addresses.
func (r *Register) checkAddress(was, is entry, q Asked) error {
	if err := archive.CheckProviderURL(is.Provider); err != nil {
		return err
	}
	if err := archive.CheckPublicNames(is.Provider); err != nil && r.publicNames {
		return err
	}
	address := archive.AddressOf(is.URL)
	switch arrives := was.Retired || address != archive.AddressOf(was.URL); {
	case arrives && r.addresses[address] > 0 && !q.Vacated:
		return fmt.Errorf("another provider is listed at %s", is.URL)
	case q.Unreached == nil || errors.Is(q.Unreached, fetch.ErrForbidden):
		return q.Unreached
	}
	return delay{q.Unreached}
}

// checkLimits applies only to what changes, so a provider beyond a limit that was lowered can still make other requests.
func (r *Register) checkLimits(was, is entry) error {
	if (was.Retired || is.payee() != was.payee()) && r.payees[is.payee()] >= int(r.policy.PerPayee) {
		return fmt.Errorf("payee %q has reached the archive's limit of %d providers", is.payee(), r.policy.PerPayee)
	}
	if (was.Retired || is.network != was.network) && r.networks[is.network] >= int(r.policy.PerNetwork) {
		return fmt.Errorf("your network has reached the archive's limit of %d providers", r.policy.PerNetwork)
	}
	return nil
}

func (r *Register) checkApproved(was, is entry, at Moment, approvals Approvals) error {
	switch {
	case was.Retired && !is.Retired && r.policy.ApproveJoins:
		return approvals.ask(is, true, true, at)
	case was.Name != "" && is.payee() != was.payee(): // a retired row can still earn
		return approvals.ask(is, false, r.policy.ApprovePayees, at)
	}
	return nil
}
