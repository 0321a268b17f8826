// Package assign asks a provider's daemon to copy an item from other providers.
// It has the signed orders, the status that answers them, and the archive's client.
// docs/reference/provider-protocol.md, "Assignments", is the specification.
package assign

import (
	"crypto/rand"
	"slices"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/download"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// Path is where orders are posted, under a provider's URL.
	Path = "/v1/assignments"
	// Header is on every answer of a daemon that takes orders. It has the version of them that it knows.
	Header = "Auditmesh-Assignments"
	// Version is that of an order's encoding. Version 2 has the layout of version 1, and
	// only a daemon that can read a tagged charter takes it. So no other gets a copy.
	Version = 2

	// MaxSources is how many sources an assignment can name.
	MaxSources = 8
	// MaxOrder bounds an encoded order, in bytes.
	MaxOrder = 64 << 10
	// OrderLife is for how long after signing a daemon takes an order. It allows for bad clocks.
	OrderLife = time.Hour
	// DefaultWithin and MaxWithin are the default and the limit of Assignment.Within.
	DefaultWithin, MaxWithin = 24 * time.Hour, 7 * 24 * time.Hour

	maxText = 2 << 10 // bytes in a source's name or URL
)

// An Assignment says which item a daemon is to copy, and from whom.
type Assignment struct {
	Item mesh.ItemID
	Size uint64
	// Sources are the item's holders, best first.
	Sources []download.Holder
	// Basis, Capacity and Holds mean what they do in upload.Uploader.
	Basis    upload.Basis
	Capacity uint64
	Holds    bool
	// Within is how long the daemon may take, in whole seconds from when it gets the order.
	Within time.Duration
}

// A Verb says what an order asks for.
type Verb uint8

// The verbs.
const (
	Fetch  Verb = iota // copy the item
	Ask                // only answer with the status
	Cancel             // stop copying, and delete the unfinished file
)

// An Order is a signed request to one daemon. Ask and Cancel use only the Item of its Assignment.
type Order struct {
	Verb Verb
	Assignment
	Expires   uint64   // Unix seconds
	Nonce     [16]byte // tells a new order from the replay of an equal one
	Key       keys.SignKey
	Signature keys.Signature

	first bool // it is of version 1, from an archive that has not upgraded
}

// Sign returns an order for the provider with the given key.
func Sign(secret *keys.Secret, provider keys.SignKey, verb Verb, a Assignment, now time.Time) Order {
	o := Order{Verb: verb, Assignment: a, Expires: uint64(now.Add(OrderLife).Unix()), Key: secret.Public().Sign}
	_, _ = rand.Read(o.Nonce[:]) // it never fails
	o.Signature = secret.Sign(o.Digest(provider))
	return o
}

// Digest returns what the sender signs. It also identifies the order.
func (o Order) Digest(provider keys.SignKey) mesh.Hash {
	return mesh.Sum("assignment", provider[:], o.signedPart())
}

// SignedFor reports whether o.Key signed the order for the given provider.
func (o Order) SignedFor(provider keys.SignKey) bool {
	return o.Key.Verify(o.Digest(provider), o.Signature)
}

// Encode returns the body of the order's request.
func (o Order) Encode() []byte { return append(o.signedPart(), o.Signature[:]...) }

func (o Order) signedPart() []byte {
	var w wire.Writer
	if o.first {
		w.Uint(1)
	} else {
		w.Uint(Version)
	}
	w.Uint(uint64(o.Verb))
	w.Fixed(o.Item[:])
	w.Uint(o.Expires)
	w.Fixed(o.Nonce[:])
	w.Fixed(o.Key[:])
	if o.Verb == Fetch {
		w.Uint(o.Size)
		w.Uint(uint64(o.Within / time.Second))
		w.Uint(o.Basis.Seq)
		w.Fixed(o.Basis.Chain[:])
		w.Uint(o.Capacity)
		w.Bool(o.Holds)
		wire.WriteList(&w, o.Sources, writeSource)
	}
	return w.Buf
}

func writeSource(h download.Holder, w *wire.Writer) {
	w.Text(h.Name)
	w.Uint(uint64(slices.Index(tiers, h.Tier)))
	writePlace(&h.Source, w)
	wire.WriteOptional(w, h.Else, writePlace)
}

// tiers has each tier at the index that encodes it.
var tiers = []download.Tier{download.Preferred, download.Backup, download.LastResort}

func writePlace(s *fetch.Source, w *wire.Writer) {
	w.Text(s.URL)
	w.Bool(s.Stock)
	w.Fixed(s.Key[:])
}

// Decode is the inverse of Order.Encode. It does not check the signature.
func Decode(data []byte) (o Order, err error) {
	r := wire.NewReader("assignment order", data)
	o.first = r.VersionUpTo(Version) == 1
	o.Verb = Verb(r.UintUpTo(uint64(Cancel)))
	r.Fixed(o.Item[:])
	o.Expires = r.UintUpTo(1 << 40)
	r.Fixed(o.Nonce[:])
	r.Fixed(o.Key[:])
	if o.Verb == Fetch {
		o.Size = r.UintUpTo(content.MaxSize)
		o.Within = time.Duration(r.UintUpTo(uint64(MaxWithin/time.Second))) * time.Second
		o.Basis.Seq = r.Uint()
		r.Fixed(o.Basis.Chain[:])
		o.Capacity = r.Uint()
		o.Holds = r.Bool()
		o.Sources = wire.ReadList(r, MaxSources, readSource)
	}
	r.Fixed(o.Signature[:])
	return o, r.Close()
}

func readSource(r *wire.Reader) (h download.Holder) {
	h.Name = r.Text(maxText)
	h.Tier = tiers[r.UintUpTo(uint64(len(tiers)-1))]
	h.Source = readPlace(r)
	h.Else = wire.ReadOptional(r, readPlace)
	return h
}

func readPlace(r *wire.Reader) (s fetch.Source) {
	s.URL = r.Text(maxText)
	s.Stock = r.Bool()
	r.Fixed(s.Key[:])
	return s
}
