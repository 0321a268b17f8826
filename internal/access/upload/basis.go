package upload

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/auditmesh/auditmesh/internal/mesh"
)

// BasisHeader is the request header that carries a Basis.
const BasisHeader = "Auditmesh-Basis"

// A Basis is the newest change that the archive had signed when it sent an upload.
// No change up to that one can have meant to give up the copy. The zero value
// stands for an upload that did not say.
type Basis struct {
	Chain mesh.Hash // the root of the archive's first change
	Seq   uint64
}

// Unstated is what a daemon that knows no verdict notes for an upload that names no basis.
var Unstated = Basis{Chain: mesh.Sum("unstated basis")}

func (b Basis) String() string { return fmt.Sprintf("%d-%v", b.Seq, b.Chain) }

// ParseBasis is the inverse of Basis.String.
func ParseBasis(text string) (b Basis, err error) {
	seq, chain, _ := strings.Cut(text, "-")
	if b.Seq, err = strconv.ParseUint(seq, 10, 64); err == nil {
		err = b.Chain.UnmarshalText([]byte(chain))
	}
	if err != nil {
		return Basis{}, fmt.Errorf("%.100q is not a change's number and a root: %w", text, err)
	}
	return b, nil
}
