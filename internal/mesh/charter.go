package mesh

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"slices"
	"sort"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Limits on a charter.
const (
	MinAuditors = 4
	MaxAuditors = 2048
	MaxClients  = 65536
	MaxName     = 128 // bytes in the name of a mesh, auditor, provider or client
	MaxAddress  = 512 // bytes in a URL or host:port
)

// Auditor is one member of the roster.
type Auditor struct {
	ID   AuditorID   `json:"id"`
	Name string      `json:"name"`
	Peer string      `json:"peer"` // host:port for other auditors
	URL  string      `json:"url"`  // base URL for clients
	Keys keys.Public `json:"keys"`
}

// Roster lists auditors by rising ID. An index into it is a seat.
type Roster []Auditor

// Seat returns where id sits in the roster.
func (r Roster) Seat(id AuditorID) (seat int, ok bool) {
	return sort.Find(len(r), func(seat int) int { return cmp.Compare(id, r[seat].ID) })
}

// Quorum returns the least count above two-thirds of the roster.
func (r Roster) Quorum() int { return Quorum(len(r)) }

// Faulty returns how many of the roster may lie or fail.
func (r Roster) Faulty() int { return Faulty(len(r)) }

// Client is a party that the archive allows to submit jobs and upload.
type Client struct {
	Name string       `json:"name"`
	Key  keys.SignKey `json:"key"`
}

// Charter says who audits, under which parameters, and for whom.
type Charter struct {
	Archive keys.SignKey `json:"archive"` // the main working key; see Authority
	Roster  Roster       `json:"roster"`
	Params  Params       `json:"params"`
	Clients []Client     `json:"clients"`
	// Fields has the tagged fields other than the parameters. Only a Tagged charter has any.
	Fields wire.Fields `json:"fields,omitzero"`
}

// Authorizes reports whether key may upload to daemons and give them orders. Of those keys, only the
// Archive key and the clients may submit jobs.
func (c *Charter) Authorizes(key keys.SignKey) bool {
	working, _ := c.WorkingKey(key)
	return key == c.Archive || working.Rights&(MayStore|MayInspect) != 0 ||
		slices.ContainsFunc(c.Clients, func(cl Client) bool { return cl.Key == key })
}

// Hash identifies the charter. It encodes the whole charter, so keep the result.
func (c *Charter) Hash() Hash { return Sum("charter", c.Encode()) }

// Encode returns the charter's canonical bytes.
func (c *Charter) Encode() []byte {
	var w wire.Writer
	w.Uint(c.version())
	w.Fixed(c.Archive[:])
	wire.WriteList(&w, c.Roster, Auditor.Write)
	if !c.Tagged() {
		c.Params.Write(&w)
	}
	w.Count(len(c.Clients))
	for _, cl := range c.Clients {
		w.Text(cl.Name)
		w.Fixed(cl.Key[:])
	}
	if c.Tagged() {
		c.Params.addTo(c.Fields).Write(&w)
	}
	return w.Buf
}

// DecodeCharter is the inverse of Encode. It does not call Check.
func DecodeCharter(data []byte) (*Charter, error) {
	r := wire.NewReader("charter", data)
	version := r.VersionUpTo(taggedCharter)
	c := new(Charter)
	r.Fixed(c.Archive[:])
	c.Roster = wire.ReadList(r, MaxAuditors, ReadAuditor)
	if version == plainCharter {
		c.Params = ReadParams(r)
	}
	for range r.Count(MaxClients) {
		cl := Client{Name: r.Text(MaxName)}
		r.Fixed(cl.Key[:])
		c.Clients = append(c.Clients, cl)
	}
	if version == taggedCharter {
		c.Params, c.Fields = cutParams(charterFields.Read(r))
	}
	if version != c.version() {
		r.Failf("rules %d do not go with format version %d", c.Params.Rules, version)
	}
	if err := r.Close(); err != nil {
		return nil, err
	}
	return c, nil
}

// Write appends the auditor to w.
func (a Auditor) Write(w *wire.Writer) {
	w.Uint(uint64(a.ID))
	w.Text(a.Name)
	w.Text(a.Peer)
	w.Text(a.URL)
	a.Keys.Write(w)
}

// ReadAuditor is the inverse of Auditor.Write.
func ReadAuditor(r *wire.Reader) Auditor {
	return Auditor{
		ID:   AuditorID(r.Uint32()),
		Name: r.Text(MaxName),
		Peer: r.Text(MaxAddress),
		URL:  r.Text(MaxAddress),
		Keys: keys.ReadPublic(r),
	}
}

// Check returns the reason, if any, why a mesh with schedule s could not keep
// its promises under c. It leaves out keys.Public.Check, which costs 2 ms and
// is run once for each auditor when it joins.
func (c *Charter) Check(s Schedule, test bool) error {
	if n := len(c.Roster); n < MinAuditors || n > MaxAuditors {
		return fmt.Errorf("the roster has %d auditors; it needs %d (to survive one fault) to %d", n, MinAuditors, MaxAuditors)
	}
	if len(c.Clients) > MaxClients {
		return fmt.Errorf("%d clients are over the limit of %d", len(c.Clients), MaxClients)
	}
	if !c.Tagged() && !c.Fields.IsZero() {
		return fmt.Errorf("a charter has tagged fields only from rules %d on", FirstTaggedRules)
	}
	if err := charterFields.Check(c.Fields); err != nil {
		return err
	}
	if err := c.checkAuthority(); err != nil {
		return err
	}
	owner := map[any]string{}
	for i, a := range c.Roster {
		if i > 0 && a.ID <= c.Roster[i-1].ID {
			return fmt.Errorf("auditor %q: IDs must rise along the roster", a.Name)
		}
		if err := a.Check(); err != nil {
			return err
		}
		for _, unique := range []any{a.Name, a.Keys.Sign, a.Keys.VRF, a.Keys.BLS} {
			if other, taken := owner[unique]; taken {
				return fmt.Errorf("auditors %q and %q share a name or key; one party would hold two votes", other, a.Name)
			}
			owner[unique] = a.Name
		}
	}
	return c.Params.Check(s, test)
}

// Check validates the auditor's name and addresses.
func (a Auditor) Check() error {
	if err := CheckName(a.Name); err != nil {
		return fmt.Errorf("auditor %d: %w", a.ID, err)
	}
	if _, _, err := net.SplitHostPort(a.Peer); err != nil || len(a.Peer) > MaxAddress || !utf8.ValidString(a.Peer) {
		return fmt.Errorf("auditor %q: peer address %q is not host:port", a.Name, a.Peer)
	}
	if err := CheckURL(a.URL); err != nil {
		return fmt.Errorf("auditor %q: %w", a.Name, err)
	}
	return nil
}

// CheckName refuses names that are empty, too long, or would act on a terminal.
func CheckName(name string) error {
	if name == "" || len(name) > MaxName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("name %.140q must be 1 to %d bytes of UTF-8 with no control characters", name, MaxName)
	}
	return nil
}

// CheckURL accepts an http or https base URL.
func CheckURL(s string) error {
	u, err := url.Parse(s)
	if err != nil || len(s) > MaxAddress || !utf8.ValidString(s) || u.Scheme != "http" && u.Scheme != "https" ||
		u.Hostname() == "" || u.User != nil || u.RawQuery != "" || u.Fragment != "" {
		return fmt.Errorf("%.140q must be an http or https URL of at most %d bytes, with no user, query or fragment", s, MaxAddress)
	}
	return nil
}
