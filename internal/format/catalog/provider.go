package catalog

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/auditmesh/auditmesh/internal/format/catalog/trie"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Kind says how a provider serves items.
type Kind uint8

// The kinds of provider.
const (
	Daemon Kind = iota // the auditmesh provider daemon
	Stock              // a plain web server or public bucket
)

// String returns "daemon" or "stock".
func (k Kind) String() string { return [...]string{"daemon", "stock"}[k&1] }

// MarshalText returns String.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (k *Kind) UnmarshalText(text []byte) error {
	for _, *k = range []Kind{Stock, Daemon} {
		if k.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("provider kind %q is neither daemon nor stock", text)
}

// Provider is a party that stores items and perhaps runs jobs.
type Provider struct {
	ID       mesh.ProviderID `json:"id"`
	Name     string          `json:"name"`
	URL      string          `json:"url"`
	Payee    string          `json:"payee,omitempty"`    // who is paid; empty means Name
	Capacity uint64          `json:"capacity,omitempty"` // bytes offered; 0 means no stated limit
	Key      keys.SignKey    `json:"key,omitzero"`       // signs job results
	Kind     Kind            `json:"kind"`
	RunsJobs bool            `json:"runs_jobs,omitempty"`
	Retired  bool            `json:"retired,omitempty"` // holds nothing and can be given nothing
	// Fields has the tagged fields. A change may give any only under a tagged charter.
	Fields wire.Fields `json:"fields,omitzero"`
}

// MaxProviderFieldBytes bounds Provider.Fields, so that any provider fits a value in the tree.
const MaxProviderFieldBytes = 1024

var providerFields = wire.NewSchema("provider")

// Check returns the reason, if any, why no catalog could list the provider.
func (p Provider) Check() error {
	err := errors.Join(mesh.CheckName(p.Name), mesh.CheckURL(p.URL), providerFields.Check(p.Fields))
	switch {
	case err != nil:
	case p.ID >= MaxProviders:
		err = fmt.Errorf("a catalog has at most %d providers", MaxProviders)
	case len(p.Payee) > MaxPayee || !utf8.ValidString(p.Payee) || strings.ContainsFunc(p.Payee, unicode.IsControl):
		err = fmt.Errorf("the payee must be at most %d bytes of UTF-8 with no control characters", MaxPayee)
	case p.Fields.Size() > MaxProviderFieldBytes:
		err = fmt.Errorf("its fields are over the limit of %d bytes", MaxProviderFieldBytes)
	case p.Kind > Stock:
		err = fmt.Errorf("kind %d is unknown", p.Kind)
	case p.RunsJobs && (p.Kind != Daemon || p.Key == keys.SignKey{}):
		err = errors.New("only a provider daemon with a key can run jobs")
	default:
		return nil
	}
	return fmt.Errorf("provider %.140q: %w", p.Name, err)
}

// providerKey puts the ID in the first three bytes, so that the trie sorts by
// ID and has few levels that do not branch.
func providerKey(id mesh.ProviderID) *trie.Key {
	return &trie.Key{byte(id >> 16), byte(id >> 8), byte(id)}
}

func providerIDOf(key *trie.Key) mesh.ProviderID {
	return mesh.ProviderID(key[0])<<16 | mesh.ProviderID(key[1])<<8 | mesh.ProviderID(key[2])
}

// appendValue appends the provider's value in the trie.
func (p Provider) appendValue(b []byte) []byte {
	w := wire.Writer{Buf: b}
	w.Text(p.Name)
	w.Text(p.URL)
	w.Text(p.Payee)
	w.Uint(p.Capacity)
	w.Fixed(p.Key[:])
	w.Uint(uint64(p.Kind))
	w.Bool(p.RunsJobs)
	w.Bool(p.Retired)
	if !p.Fields.IsZero() {
		p.Fields.Write(&w)
	}
	return w.Buf
}

func decodeProvider(key *trie.Key, value []byte) (p Provider, err error) {
	err = p.decode(key, value)
	return p, err
}

// decode overwrites p, but keeps those of its strings that are right already.
func (p *Provider) decode(key *trie.Key, value []byte) error {
	r := wire.NewReader("provider", value)
	p.ID = providerIDOf(key)
	p.Name, p.URL, p.Payee = r.TextLike(p.Name, mesh.MaxName), r.TextLike(p.URL, mesh.MaxAddress), r.TextLike(p.Payee, MaxPayee)
	p.Capacity = r.Uint()
	r.Fixed(p.Key[:])
	p.Kind, p.RunsJobs, p.Retired = Kind(r.UintUpTo(uint64(Stock))), r.Bool(), r.Bool()
	p.Fields = wire.Fields{}
	if r.Left() > 0 {
		p.Fields = providerFields.Read(r)
		if p.Fields.IsZero() {
			r.Failf("an empty list of fields must be left out")
		}
	}
	if *key != *providerKey(p.ID) {
		r.Failf("key %x is not a provider's ID", *key)
	}
	return r.Close()
}
