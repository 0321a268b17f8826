package fetch

import (
	"errors"

	"github.com/auditmesh/auditmesh/internal/format/batch"
)

// ErrDisowned means that the daemon at an address has not made the admission that a read tests.
var ErrDisowned = errors.New("the daemon at the listed address has made no such admission")

// Testing returns a Fetcher whose reads name the admission that they test. A daemon
// that has not made it answers with ErrDisowned. Any other server answers as usual.
func (f *Fetcher) Testing(a *batch.Admission) *Fetcher {
	other := *f
	other.header += batch.SubjectHeader + ": " + a.Subject().String() + "\r\n"
	other.testing = true
	return &other
}
