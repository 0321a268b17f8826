// Package request is the format of what a provider asks of the archive, and of the archive's
// answers. docs/reference/requests.md describes the exchange.
package request

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// MaxSkew is how far a request's number may be from the archive's clock. So a stolen key cannot use up all numbers.
const MaxSkew = 24 * time.Hour

// A Change says what a provider wants changed. What is nil stays as it is.
type Change struct {
	Join     *Join   `json:"join,omitempty"`
	URL      *string `json:"url,omitempty"`
	Capacity *uint64 `json:"capacity,omitempty"`
	Payee    *string `json:"payee,omitempty"`
	RunsJobs *bool   `json:"runs_jobs,omitempty"`
	// AwayUntil announces an absence. A time in the past ends one.
	AwayUntil *time.Time `json:"away_until,omitempty"`
	Leave     *bool      `json:"leave,omitempty"`
	// TrialRate is the most trial reads a second that its line has room for, or 0 for the usual rates.
	// It goes in a request of its own, since an older archive cannot read one that has it.
	TrialRate *uint32 `json:"trial_rate,omitempty"`
}

// Join asks for a place in the catalog. Its Change needs a URL and a capacity.
type Join struct {
	// Name may be empty. The archive then keeps the key's name, or makes one from the key.
	Name string `json:"name,omitempty"`
	// Pass is from package invitation.
	Pass []byte `json:"pass"`
}

// A Request is a Change with its place in the order of a provider's requests.
type Request struct {
	// Number is the time of signing in Unix milliseconds, raised if need be to exceed the last request's.
	Number uint64 `json:"number"`
	Change
}

// String says what a change asks for, for logs and messages.
func (c Change) String() string {
	var parts []string
	if c.Join != nil {
		parts = append(parts, "join")
	}
	if c.URL != nil {
		parts = append(parts, fmt.Sprintf("address %.512q", *c.URL))
	}
	if c.Capacity != nil {
		parts = append(parts, "capacity "+humanize.Bytes(*c.Capacity))
	}
	if c.Payee != nil {
		parts = append(parts, fmt.Sprintf("payee %.256q", *c.Payee))
	}
	if c.RunsJobs != nil {
		parts = append(parts, either(*c.RunsJobs, "jobs", "no jobs"))
	}
	if c.AwayUntil != nil {
		parts = append(parts, either(c.AwayUntil.IsZero(), "not away", "away until "+c.AwayUntil.Format("2006-01-02 15:04 MST")))
	}
	if c.Leave != nil {
		parts = append(parts, either(*c.Leave, "leave", "stay"))
	}
	if c.TrialRate != nil {
		parts = append(parts, either(*c.TrialRate == 0, "trials at the usual rates", fmt.Sprintf("trials at %d reads a second", *c.TrialRate)))
	}
	return strings.Join(parts, ", ")
}

func either(first bool, a, b string) string {
	if first {
		return a
	}
	return b
}

// A Test asks the reception to dial a daemon back. With no URL, it asks only whether the sender would be let in.
type Test struct {
	URL string `json:"url"`
	// Pass is needed until the provider has joined.
	Pass []byte `json:"pass,omitempty"`
}

// An Outcome is what became of a request.
type Outcome string

// The outcomes.
const (
	Done    Outcome = "done"    // a quorum of auditors holds a catalog that shows it
	Refused Outcome = "refused" // for good
	Waiting Outcome = "waiting" // the provider should repeat it later
	Stale   Outcome = "stale"   // its number is used up; the provider may sign it again with a higher one
)

// Final reports whether the provider should stop repeating the request.
func (o Outcome) Final() bool { return o == Done || o == Refused }

// An Answer is the archive's reply to one request.
type Answer struct {
	// Request is the ID of the signed request.
	Request mesh.Hash `json:"request"`
	Outcome Outcome   `json:"outcome"`
	Reason  string    `json:"reason,omitempty"`
	// Name is the provider's in the catalog, and Last the highest number that it has used.
	Name string `json:"name,omitempty"`
	Last uint64 `json:"last,omitempty"`
	// Catalog is the number of the change that the answer rests on.
	Catalog uint64 `json:"catalog"`
}

// rootLabel begins the Reason of a grant that names the root of its change. Daemons and receptions of earlier releases would refuse a field for that.
const rootLabel = "catalog root "

// RestOn names the change that the answer rests on. A grant gets its root too, by which the provider can tell if it is set aside.
func (a *Answer) RestOn(change mesh.CatalogRef) {
	if a.Catalog = change.Seq; a.Outcome == Done {
		a.Reason = rootLabel + change.Root.String()
	}
}

// CutRoot takes the root of a grant's change out of its Reason. It returns zero if the service has given none.
func (a *Answer) CutRoot() (root mesh.Hash) {
	text, found := strings.CutPrefix(a.Reason, rootLabel)
	if !found || root.UnmarshalText([]byte(text)) != nil {
		return mesh.Hash{}
	}
	a.Reason = ""
	return root
}

// Relays are those that the archive suggests. They are signed, since a provider's relays together can fail it.
type Relays struct {
	// Hosts has the host:port of each.
	Hosts []string `json:"hosts"`
}

// A Message is something that can be signed. Its domain keeps it from passing for another kind.
type Message interface{ Domain() string }

// Domain implements Message.
func (Request) Domain() string { return "request/request" }

// Domain implements Message.
func (Test) Domain() string { return "request/test" }

// Domain implements Message.
func (Answer) Domain() string { return "request/answer" }

// Domain implements Message.
func (Relays) Domain() string { return "request/relays" }

// Signed is a message in JSON, with a signature on those very bytes.
type Signed[M Message] struct {
	Key       keys.SignKey   `json:"key"`
	Body      []byte         `json:"body"`
	Signature keys.Signature `json:"signature"`
}

// Sign signs a message for one mesh.
func Sign[M Message](secret *keys.Secret, meshID mesh.Hash, message M) (Signed[M], error) {
	body, err := json.Marshal(message)
	s := Signed[M]{Key: secret.Public().Sign, Body: body}
	s.Signature = secret.Sign(s.ID(meshID))
	return s, err
}

// ID returns the digest that is signed.
func (s Signed[M]) ID(meshID mesh.Hash) mesh.Hash {
	var message M
	return mesh.Sum(message.Domain(), meshID[:], s.Key[:], s.Body)
}

// Open returns the message, if s.Key signed it for this mesh. It refuses fields that it does not know,
// so that no part of a request is ignored. The caller must decide whether it trusts s.Key.
func (s Signed[M]) Open(meshID mesh.Hash) (message M, err error) {
	if !s.Key.Authenticates(s.ID(meshID), s.Signature) {
		return message, errors.New("the signature is wrong, or is for another mesh")
	}
	if err := wire.DecodeJSON(s.Body, &message); err != nil {
		return message, fmt.Errorf("the message cannot be read: %w", err)
	}
	return message, nil
}
