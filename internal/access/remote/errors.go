package remote

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"
)

// Unserved says why each server failed.
type Unserved struct{ Causes []error }

func (e *Unserved) Error() string {
	const shown = 3
	if len(e.Causes) == 0 {
		return "there is no server to ask"
	}
	if len(e.Causes) == 1 {
		return e.Causes[0].Error()
	}
	var text strings.Builder
	fmt.Fprintf(&text, "none of %d servers gave a valid answer:", len(e.Causes))
	for _, cause := range e.Causes[:min(shown, len(e.Causes))] {
		fmt.Fprintf(&text, "\n  %v", cause)
	}
	if len(e.Causes) > shown {
		fmt.Fprintf(&text, "\n  and %d more", len(e.Causes)-shown)
	}
	return text.String()
}

func (e *Unserved) add(s Server, err error) {
	e.Causes = append(e.Causes, fmt.Errorf("%s: %w", s.URL, err))
}

// Unwrap returns every server's failure.
func (e *Unserved) Unwrap() []error { return slices.Clone(e.Causes) }

// Absent reports whether err shows that the servers do not have a file: over two thirds
// of them said so. One server's word is not enough, since it may keep little or lie. Nor
// is every server's needed, or one that is dead or lies could make a search of history fail.
func Absent(err error) bool {
	unserved, ok := errors.AsType[*Unserved](err)
	if !ok {
		return false
	}
	lacking := 0
	for _, cause := range unserved.Causes {
		if errors.Is(cause, fs.ErrNotExist) {
			lacking++
		}
	}
	return 3*lacking > 2*len(unserved.Causes)
}

// StatusError is a server's refusal.
type StatusError struct {
	Name string
	Code int
	Why  string // the server's own words
}

func (e *StatusError) Error() string {
	name, _, _ := strings.Cut(e.Name, "?")
	if e.Why == "" || strings.HasPrefix(e.Why, "<") { // a stock server's HTML page
		return fmt.Sprintf("%s: HTTP %d", name, e.Code)
	}
	return fmt.Sprintf("%s: HTTP %d %q", name, e.Code, e.Why)
}

// Is makes a refusal for a missing file match fs.ErrNotExist. A bucket that
// cannot be listed says Forbidden for those.
func (e *StatusError) Is(target error) bool {
	return target == fs.ErrNotExist && (e.Code == http.StatusNotFound || e.Code == http.StatusGone || e.Code == http.StatusForbidden)
}
