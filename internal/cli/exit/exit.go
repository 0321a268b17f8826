// Package exit defines the program's exit codes, and attaches them to errors.
package exit

import (
	"errors"
	"slices"
)

// Exit codes, besides 0 for success.
const (
	Failure  = 1 // the work could not be done
	Usage    = 2 // the command line was wrong
	Negative = 3 // the answer is no: absent, failed, late, or a mismatch
)

type codedError struct {
	error
	code int
}

func (e codedError) Unwrap() error { return e.error }

// UsageError marks err as a mistake on the command line.
func UsageError(err error) error { return codedError{err, Usage} }

// NegativeError marks err as a sound answer of "no", as opposed to a failure to answer.
func NegativeError(err error) error { return codedError{err, Negative} }

// WithCode gives err an exit code.
func WithCode(err error, code int) error { return codedError{err, code} }

// CodeOf returns the exit code that err was given, if any. An answer of "no" counts only if all the errors
// that were joined with it are such answers, since it tells the user that the work itself was done.
func CodeOf(err error) (code int, ok bool) {
	coded, ok := errors.AsType[codedError](err)
	if coded.code == Negative && !isNegative(err) {
		return Failure, true
	}
	return coded.code, ok
}

// isNegative reports whether each error that err joins is an answer of "no".
func isNegative(err error) bool {
	switch err := err.(type) { //nolint:errorlint // it walks the tree of errors itself
	case codedError:
		return err.code == Negative
	case interface{ Unwrap() error }:
		return isNegative(err.Unwrap())
	case interface{ Unwrap() []error }:
		return !slices.ContainsFunc(err.Unwrap(), func(err error) bool { return !isNegative(err) })
	}
	return false
}
