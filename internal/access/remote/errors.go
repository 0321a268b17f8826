package remote

import (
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
