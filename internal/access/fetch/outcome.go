package fetch

import (
	"errors"
	"fmt"
	"net"
	"syscall"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/oserr"
)

var (
	// ErrMissing means that the provider says it lacks the item or the range.
	ErrMissing = errors.New("provider does not have the item")
	// errDenied is a refusal that may mean "missing": a 403, which a bucket that cannot be listed
	// gives for what it lacks, or a 404 from a daemon's address without content.MissingHeader.
	errDenied = errors.New("which proves no loss")
	// ErrUnnamedMissing is a daemon's text for an absent or damaged copy, without the header that names the item
	// and the provider. A daemon answers challenges so. It is NoAnswer, since the copy may be on a disk that is away.
	ErrUnnamedMissing = fmt.Errorf("the daemon does not serve the item, %w", errDenied)
	// ErrUnnamedDamage is ErrUnnamedMissing for a copy that is there, and damaged.
	ErrUnnamedDamage = fmt.Errorf("the copy is damaged: %w", ErrUnnamedMissing)
	// ErrCapped is how a daemon refuses downloads once those of the month are used up.
	ErrCapped = errors.New("status 429 Too Many Requests")
	// ErrForbidden means that the guard refused the provider's address. It is
	// NoAnswer: otherwise a provider could dodge audits by where its name points.
	ErrForbidden = errors.New("address is loopback, private or link-local, and not allowed; --allow admits its network")
	// ErrNoIPv4 is NoAnswer too. Many auditors lack IPv6, so a provider that was
	// down could otherwise point its name there and go unasked.
	ErrNoIPv4 = errors.New("has no IPv4 address, which every provider needs")
)

// localError marks trouble on this machine.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

func local(err error) error { return localError{err} }

// unreachedError marks a read that got no connection.
type unreachedError struct{ error }

func (e unreachedError) Unwrap() error { return e.error }

func unreached(err error) bool { return errors.As(err, new(unreachedError)) }

// hearsayError marks an answer that came only through relays.
type hearsayError struct{ error }

func (e hearsayError) Unwrap() error { return e.error }

// Hearsay reports whether only relays showed that a copy is missing or wrong. The read has failed,
// but they can forge such an answer together, so it proves no loss.
func Hearsay(err error) bool { return errors.As(err, new(hearsayError)) }

// loneRelayError marks an answer that one relay could have forged by itself.
type loneRelayError struct{ error }

func (e loneRelayError) Unwrap() error { return e.error }

// Declined reports whether a daemon answered that it does not serve the copy, directly or through all of its relays.
// That proves no loss. But unlike silence, it cannot come from a slow disk or a dropped packet.
func Declined(err error) bool {
	return errors.Is(err, ErrUnnamedMissing) && !errors.As(err, new(loneRelayError))
}

// Denied reports whether a read was refused as if the item were missing, but not provably by its provider.
func Denied(err error) bool { return errors.Is(err, errDenied) }

// OutcomeOf classifies an error from Read. Whatever a provider can cause is
// held against it, so only causes known to be local are NotAsked.
func OutcomeOf(err error) mesh.Outcome {
	switch {
	case err == nil:
		return mesh.Pass
	case errors.As(err, new(localError)) || exhausted(err):
		return mesh.NotAsked
	case errors.Is(err, content.ErrMismatch) || errors.Is(err, ErrMissing):
		return mesh.BadData
	}
	return mesh.NoAnswer
}

// shortages are the errors of a machine that is out of descriptors, ports or
// memory, or lacks an address or a protocol. No packet can cause them.
var shortages = []syscall.Errno{
	syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, syscall.ENOMEM, syscall.ENOSPC,
	syscall.EADDRNOTAVAIL, syscall.EADDRINUSE, syscall.EAFNOSUPPORT, syscall.ENETDOWN,
}

func exhausted(err error) bool {
	lookup, isLookup := errors.AsType[*net.DNSError](err)
	// The resolver keeps only the text of its socket's error.
	return oserr.Is(err, shortages...) || isLookup && oserr.Ends(lookup.Err, shortages...)
}
