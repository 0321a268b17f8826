// Package fault has the daemon's kinds of error, and the HTTP status of each. It keeps a lost copy apart
// from a store that is only unavailable.
package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

// RefusalError is an error that the caller should see, with its status.
type RefusalError struct {
	status int
	error
}

// WithStatus returns err as an error that the caller is shown, with an HTTP status.
func WithStatus(status int, err error) error { return RefusalError{status, err} }

// Refuse is WithStatus with a formatted message.
func Refuse(status int, format string, args ...any) error {
	return RefusalError{status, fmt.Errorf(format, args...)}
}

// ErrUnavailable marks trouble with the store that says nothing about any item.
var ErrUnavailable = errors.New("the store is unavailable")

// Unavailable returns ErrUnavailable with a reason. It wraps no other error, so that none can pass for a missing item.
func Unavailable(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrUnavailable, fmt.Sprintf(format, args...))
}

// NoStore marks trouble with the store as being content.ErrNoStore too.
func NoStore(err error) error { return noStore{err} }

type noStore struct{ error }

func (e noStore) Unwrap() []error { return []error{e.error, content.ErrNoStore} }

// Unreadable marks err as the store's failure to give a copy's bytes, such as an I/O error. It proves
// no loss, since a bad block and a disk that has only dropped off its bus look alike.
func Unreadable(err error) error { return UnreadableError{err} }

// UnreadableError is the error that Unreadable returns.
type UnreadableError struct{ error }

func (e UnreadableError) Unwrap() []error { return []error{e.error, ErrUnavailable} }

// ErrCutOff marks an answer that failed after its status had gone out.
var ErrCutOff = errors.New("answer cut off")

// IsMissing reports whether err says that a file or an object does not exist.
func IsMissing(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// IsLoss reports whether err calls a copy missing or damaged.
func IsLoss(err error) bool { return IsMissing(err) || errors.Is(err, content.ErrMismatch) }

// Explain returns what a caller is told of err. Local paths stay in the log.
func Explain(err error) (status int, result, message string) {
	if r, ok := errors.AsType[RefusalError](err); ok {
		return r.status, "refused", r.Error()
	}
	switch {
	case errors.Is(err, ErrUnavailable):
		return http.StatusServiceUnavailable, "unavailable", "the provider's store is unavailable; its log says why"
	case IsMissing(err):
		return http.StatusNotFound, "missing", content.MissingText
	case errors.Is(err, content.ErrMismatch):
		return http.StatusGone, "damaged", content.DamagedText
	case oserr.Is(err, syscall.ENOSPC, syscall.EDQUOT):
		return http.StatusInsufficientStorage, "error", "the provider's disk is full"
	}
	return http.StatusInternalServerError, "error", "the provider's storage failed"
}

// IgnoreMissing returns nil if IsMissing(err), and otherwise err.
func IgnoreMissing(err error) error {
	if IsMissing(err) {
		return nil
	}
	return err
}
