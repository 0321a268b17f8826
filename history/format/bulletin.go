package format

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// The reasons for which a bulletin lists a provider. The first two suspend it.
const (
	down = iota + 1
	flaky
	answering
)

// Serial names a bulletin.
type Serial struct {
	Epoch  int `json:"epoch"` // of the verdict that it builds on
	Millis int `json:"millis"`
}

// Before reports whether s is the older of two bulletins.
func (s Serial) Before(other Serial) bool {
	return s.Epoch < other.Epoch || s.Epoch == other.Epoch && s.Millis < other.Millis
}

// Bulletin is a list of suspended providers, as docs/concepts/bulletins.md describes it.
type Bulletin struct {
	Serial
	Charter   *Charter // whose roster signed it
	Suspended []int    // in rising order
}

// OpenBulletin returns a bulletin that a quorum of the roster that it names has signed.
func (g *Genesis) OpenBulletin(file []byte) (*Bulletin, error) {
	r := &reader{data: file}
	r.version()
	b := &Bulletin{Serial: Serial{r.int(), r.int()}, Charter: g.Known(r.hash())}
	list := r.commitment()
	header := file[:r.at]
	signers, signature := r.bytes(), r.take(48)

	var leaves []Hash
	provider := -1
	for range r.count() {
		provider += 1 + r.upTo(math.MaxUint32)
		reason := r.upTo(answering)
		if reason < down || provider > math.MaxUint32 {
			r.refuse("the entry for provider %d is out of range", provider)
		} else if reason <= flaky {
			b.Suspended = append(b.Suspended, provider)
		}
		key := binary.BigEndian.AppendUint32(nil, uint32(provider))
		leaves = append(leaves, sha256.Sum256(slices.Concat([]byte{0}, text(string(key)), []byte{1, byte(reason)})))
	}
	switch err := r.end(); {
	case err != nil:
		return nil, err
	case list != commitment{len(leaves), rootOf(leaves)}:
		return nil, errors.New("the entries differ from the header's list")
	case b.Charter == nil:
		return nil, errors.New("nobody served its charter")
	}
	return b, b.Charter.verifyQuorum(signers, Sum("bulletin", g.mesh[:], header), signature)
}

func rootOf(level []Hash) Hash {
	if len(level) == 0 {
		return sha256.Sum256(nil)
	}
	for len(level) > 1 {
		level = parents(level)
	}
	return level[0]
}
