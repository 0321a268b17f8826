package bulletin

import (
	"cmp"
	"fmt"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/merkle"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

const version = 1

const (
	// Heartbeat is how often auditors sign a bulletin while nothing changes.
	Heartbeat = time.Minute
	// MaxAge is how far a bulletin's time may be from a reader's clock before it is stale.
	MaxAge = 5 * Heartbeat
)

// maxMillis is the end of the year 9999, after which times cannot be written as JSON.
const maxMillis = 253_402_300_799_999

// Serial is a bulletin's place among all bulletins. The epoch counts first, so a bulletin
// that was signed under clocks far ahead is superseded after the next verdict.
type Serial struct {
	Epoch  mesh.Epoch `json:"epoch"`  // of the verdict that it builds on, or the one before the mesh's first
	Millis uint64     `json:"millis"` // its Unix time
}

// Compare orders serials, oldest first.
func (s Serial) Compare(other Serial) int {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Millis, other.Millis))
}

// Time returns when the bulletin was made.
func (s Serial) Time() time.Time { return time.UnixMilli(int64(s.Millis)).UTC() }

// Stale reports whether the bulletin is too old to route by, or dated too far ahead.
func (s Serial) Stale(now time.Time) bool { return now.Sub(s.Time()).Abs() > MaxAge }

// Header is what a quorum signs.
type Header struct {
	Serial
	// Charter has the roster that signs: that of the epoch after Serial.Epoch.
	Charter mesh.Hash         `json:"charter"`
	List    merkle.Commitment `json:"list"`
}

// Write appends the header to w.
func (h *Header) Write(w *wire.Writer) {
	w.Uint(version)
	w.Uint(uint64(h.Epoch))
	w.Uint(h.Millis)
	w.Fixed(h.Charter[:])
	h.List.Write(w)
}

// ReadHeader is the inverse of Header.Write.
func ReadHeader(r *wire.Reader) (h Header) {
	r.Version(version)
	h.Epoch, h.Millis = mesh.Epoch(r.UintUpTo(1<<52)), r.UintUpTo(maxMillis)
	r.Fixed(h.Charter[:])
	h.List = merkle.ReadCommitment(r)
	return h
}

// Digest returns what each auditor signs with its BLS key.
func (h *Header) Digest(meshID mesh.Hash) mesh.Hash {
	var w wire.Writer
	h.Write(&w)
	return mesh.Sum("bulletin", meshID[:], w.Buf)
}

// Follows checks that the header names the charter that a trusted verdict says must sign it.
// A bulletin more than one verdict ahead cannot be checked, since its roster is not known yet.
func (h *Header) Follows(trusted *verdict.Header) error {
	var want mesh.Hash
	switch {
	case h.Epoch < trusted.Epoch:
		want = trusted.Terms.Charter
	case h.Epoch == trusted.Epoch:
		want = trusted.Next.Charter
	case h.Epoch == trusted.Epoch+1:
		want = trusted.After.Charter
	default:
		return fmt.Errorf("the bulletin builds on verdict %d, and the newest verified is %d", h.Epoch, trusted.Epoch)
	}
	if h.Charter != want {
		return fmt.Errorf("the bulletin is %w: its roster is not the one that verdict %d names", verdict.ErrUncertified, trusted.Epoch)
	}
	return nil
}

// Head is a header with a quorum's signature: about 170 bytes with 300 auditors.
type Head struct {
	Header
	verdict.Aggregate `json:"-"`
}

// Write appends the head to w.
func (h *Head) Write(w *wire.Writer) {
	h.Header.Write(w)
	h.Aggregate.Write(w)
}

// ReadHead is the inverse of Head.Write.
func ReadHead(r *wire.Reader) Head { return Head{ReadHeader(r), verdict.ReadAggregate(r)} }

// Verify checks that a quorum of the panel signed h. The panel must be the roster of h.Charter.
func (h *Head) Verify(panel *verdict.Panel) error {
	if err := panel.VerifyQuorum(h.Digest(panel.Mesh()), h.Aggregate); err != nil {
		return fmt.Errorf("the bulletin is %w: %w", verdict.ErrUncertified, err)
	}
	return nil
}
