// Package inspection has what both ends of an inspection agree on: the signed orders, their limits in time,
// and the answers. docs/reference/provider-protocol.md, "Inspections", is the specification.
package inspection

import (
	"encoding/base64"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const (
	// Path is where orders are posted, under a provider's URL.
	Path = "/v1/inspections"
	// OrderHeader, on a read, has the order of kind Read that lets it through a pause.
	OrderHeader = "Auditmesh-Order"
	// PausedHeader, with status 503, has the order by which a daemon pauses the item.
	PausedHeader = "Auditmesh-Paused"

	// MaxOrder bounds an encoded order, and MaxText the value of either header.
	MaxOrder, MaxText = maxURL + 512, 400

	version = 1
	maxURL  = 2 << 10
)

// A Kind says what an order asks of a daemon.
type Kind uint8

// The kinds.
const (
	Pause   Kind = iota + 1 // serve the item to nobody for a while
	Read                    // serve this range in spite of a pause
	Hash                    // hash the range under a key that the order gives
	Witness                 // download the range from another provider
	Warn                    // show the operator a warning
)

func (k Kind) String() string {
	return [...]string{"none", "pause", "read", "hash", "witness", "warn"}[k]
}

// An Order is the archive's signed request to one daemon.
type Order struct {
	Kind           Kind
	Item           mesh.ItemID
	Size           uint64
	Offset, Length uint64
	// Issued and Lasts are kept to the millisecond. Lasts counts from the order's arrival.
	Issued time.Time
	Lasts  time.Duration
	// Nonce is random. The reads of one test share it.
	Nonce [16]byte
	// Target is whom a witness reads.
	Target    Target
	Warning   Warning // only in an order to warn
	Key       keys.SignKey
	Signature keys.Signature
}

// Target is a provider's place, as the catalog lists it.
type Target struct {
	URL   string
	Stock bool
	Key   keys.SignKey
}

// A Warning says that a provider is failing one kind of inspection, and how far it is on the way to a penalty.
type Warning struct {
	Failing mesh.InspectionKind
	Percent uint8
}

// Sign makes the order one that the daemon with the given key obeys.
func (o *Order) Sign(secret *keys.Secret, meshID mesh.Hash, daemon keys.SignKey) {
	o.Key = secret.Public().Sign
	o.Signature = secret.Sign(o.Digest(meshID, daemon))
}

// Digest returns what the sender signs. It identifies the order, and is the key of its hashes.
func (o *Order) Digest(meshID mesh.Hash, daemon keys.SignKey) mesh.Hash {
	return mesh.Sum("inspection", meshID[:], daemon[:], o.signedPart())
}

// SignedFor reports whether o.Key signed the order for the given daemon.
func (o *Order) SignedFor(meshID mesh.Hash, daemon keys.SignKey) bool {
	return o.Key.Verify(o.Digest(meshID, daemon), o.Signature)
}

// Binds reports whether a key that the charter lets inspect has signed the order for the given daemon.
func (o *Order) Binds(charter *mesh.Charter, meshID mesh.Hash, daemon keys.SignKey) bool {
	return charter.Allows(o.Key, mesh.MayInspect) && o.SignedFor(meshID, daemon)
}

// Encode returns the body of the order's request.
func (o *Order) Encode() []byte { return append(o.signedPart(), o.Signature[:]...) }

// Text returns the order as the value of a header.
func (o *Order) Text() string { return base64.StdEncoding.EncodeToString(o.Encode()) }

func (o *Order) signedPart() []byte {
	var w wire.Writer
	w.Uint(version)
	w.Uint(uint64(o.Kind))
	w.Fixed(o.Item[:])
	w.Uint(o.Size)
	w.Uint(o.Offset)
	w.Uint(o.Length)
	w.Uint(uint64(o.Issued.UnixMilli()))
	w.Uint(uint64(o.Lasts.Milliseconds()))
	w.Fixed(o.Nonce[:])
	if o.Kind == Witness {
		w.Text(o.Target.URL)
		w.Bool(o.Target.Stock)
		w.Fixed(o.Target.Key[:])
	}
	if o.Kind == Warn {
		w.Uint(uint64(o.Warning.Failing))
		w.Uint(uint64(o.Warning.Percent))
	}
	w.Fixed(o.Key[:])
	return w.Buf
}

// Parse is the inverse of Order.Encode. It does not check the signature.
func Parse(data []byte) (*Order, error) {
	o, r := new(Order), wire.NewReader("inspection order", data)
	r.Version(version)
	if o.Kind = Kind(r.UintUpTo(uint64(Warn))); o.Kind == 0 {
		r.Failf("it has no kind")
	}
	r.Fixed(o.Item[:])
	o.Size = r.UintUpTo(content.MaxSize)
	o.Offset = r.UintUpTo(o.Size)
	o.Length = r.UintUpTo(o.Size - o.Offset)
	o.Issued = time.UnixMilli(int64(r.UintUpTo(1 << 43)))
	o.Lasts = time.Duration(r.UintUpTo(uint64(Life.Milliseconds()))) * time.Millisecond
	r.Fixed(o.Nonce[:])
	if o.Kind == Witness {
		o.Target.URL = r.Text(maxURL)
		o.Target.Stock = r.Bool()
		r.Fixed(o.Target.Key[:])
	}
	if o.Kind == Warn {
		o.Warning = Warning{mesh.InspectionKind(r.UintUpTo(uint64(mesh.LastInspectionKind))), uint8(r.UintUpTo(100))}
	}
	r.Fixed(o.Key[:])
	r.Fixed(o.Signature[:])
	if err := r.Close(); err != nil {
		return nil, err
	}
	return o, nil
}

// ParseText is the inverse of Order.Text.
func ParseText(text string) (*Order, error) {
	data, err := base64.StdEncoding.DecodeString(text[:min(len(text), MaxText)])
	if err != nil {
		return nil, err
	}
	return Parse(data)
}
