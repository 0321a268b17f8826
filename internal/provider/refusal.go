package provider

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

// refusal is an error that the caller should see, with its status.
type refusal struct {
	status int
	error
}

func refuse(status int, format string, args ...any) error {
	return refusal{status, fmt.Errorf(format, args...)}
}

// errUnavailable marks trouble with the store that says nothing about any item.
var errUnavailable = errors.New("the store is unavailable")

// unavailable wraps no other error, so that none can pass for a missing item.
func unavailable(format string, args ...any) error {
	return fmt.Errorf("%w: %s", errUnavailable, fmt.Sprintf(format, args...))
}

// noStore is trouble with the store that is also content.ErrNoStore.
type noStore struct{ error }

func (e noStore) Unwrap() []error { return []error{e.error, content.ErrNoStore} }

// unreadable is the store's failure to give a copy's bytes, such as an I/O error. It proves
// no loss, since a bad block and a disk that has only dropped off its bus look alike.
type unreadable struct{ error }

func (e unreadable) Unwrap() []error { return []error{e.error, errUnavailable} }

// errCutOff marks an answer that failed after its status had gone out.
var errCutOff = errors.New("answer cut off")

func isMissing(err error) bool { return errors.Is(err, fs.ErrNotExist) }

// isLoss reports whether err calls a copy missing or damaged.
func isLoss(err error) bool { return isMissing(err) || errors.Is(err, content.ErrMismatch) }

// explain returns what a caller is told of err. Local paths stay in the log.
func explain(err error) (status int, result, message string) {
	if r, ok := errors.AsType[refusal](err); ok {
		return r.status, "refused", r.Error()
	}
	switch {
	case errors.Is(err, errUnavailable):
		return http.StatusServiceUnavailable, "unavailable", "the provider's store is unavailable; its log says why"
	case isMissing(err):
		return http.StatusNotFound, "missing", content.MissingText
	case errors.Is(err, content.ErrMismatch):
		return http.StatusGone, "damaged", content.DamagedText
	case oserr.Is(err, syscall.ENOSPC, syscall.EDQUOT):
		return http.StatusInsufficientStorage, "error", "the provider's disk is full"
	}
	return http.StatusInternalServerError, "error", "the provider's storage failed"
}
