// Package webhook tells a provider's operator when the provider is suspended or failed, and when that ends.
// It does the same for an archive that needs a person.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

const (
	// noteFile holds the last state that was delivered.
	noteFile  = "webhook-state"
	callLimit = 15 * time.Second
)

// State is what the operator is told.
type State string

// The states. A provider that is both failed and suspended is failed.
const (
	OK        State = "ok"
	Suspended State = "suspended"
	Failed    State = "failed"
)

// News is what the mesh says of the provider now.
type News struct {
	Epoch mesh.Epoch
	Row   *verdict.ProviderRow
	// Bulletin is nil if the daemon has no fresh one.
	Bulletin *bulletin.Reason
}

// Event is the body of a call.
type Event struct {
	State    State      `json:"state"`
	Was      State      `json:"was"`
	Provider string     `json:"provider"`
	Epoch    mesh.Epoch `json:"epoch"`
	// Text is for people. Slack and Mattermost show this field.
	Text string `json:"text"`
}

// event returns what follows the last state that was delivered. Only a bulletin ends a suspension.
func (n News) event(was State) Event {
	state, text := OK, "is no longer "+string(was)
	switch {
	case n.Row.Standing.ByArchive():
		state, text = Failed, fmt.Sprintf("is %s in epoch %d, by the archive's inspections; 'auditmesh explain' says what to do", n.Row.Standing, n.Epoch)
	case n.Row.Standing.Failed():
		state = Failed
		text = fmt.Sprintf("failed epoch %d: of %d challenges, %d got no answer and %d got bad data", n.Epoch, n.Row.Challenges, n.Row.Silences, n.Row.BadData)
	case n.Bulletin == nil && was == Suspended:
		state = Suspended
	case n.Bulletin != nil && n.Bulletin.Suspends():
		state, text = Suspended, fmt.Sprintf("is suspended: the auditors find it %v", *n.Bulletin)
	}
	return Event{state, was, n.Row.Name, n.Epoch, fmt.Sprintf("The auditmesh provider %q %s.", n.Row.Name, text)}
}

// A Hook calls one URL. It is for one goroutine.
type Hook struct {
	url, notes string
	delivered  State
	missed     *Event // the last trouble that could not be delivered
}

// CheckURL returns an error unless a Hook can call the address. Errors never show it, since it may hold a secret.
func CheckURL(address string) error {
	if u, err := url.Parse(address); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
		return errors.New("it must be an http or https URL")
	}
	return nil
}

// New returns a Hook that remembers what it has delivered in the folder notes, unless that is empty.
func New(address, notes string) *Hook {
	h := &Hook{url: address, notes: notes, delivered: OK}
	if notes != "" {
		saved, _ := osfile.ReadFile(filepath.Join(notes, noteFile)) // without it, present trouble is told again
		if state := State(saved); state == Suspended || state == Failed {
			h.delivered = state
		}
	}
	return h
}

// Tell calls the URL if the state differs from the last one that was delivered.
// Trouble that began and ended while the URL did not answer is told late, and then its end.
func (h *Hook) Tell(ctx context.Context, news News) error {
	event := news.event(h.delivered)
	if event.State == event.Was && h.missed != nil && h.deliver(ctx, *h.missed) == nil { // an earlier call has returned its error
		news.Bulletin = cmp.Or(news.Bulletin, new(bulletin.Unlisted))
		ending := news.event(h.delivered)
		event.Was, event.Text = ending.Was, ending.Text
	}
	if event.State == event.Was {
		return nil
	}
	return h.deliver(ctx, event)
}

func (h *Hook) deliver(ctx context.Context, event Event) error {
	if err := post(ctx, h.url, event); err != nil {
		if event.State != OK {
			h.missed = &event
		}
		return err
	}
	h.delivered, h.missed = event.State, nil
	if h.notes == "" {
		return nil
	}
	return durable.WriteFile(filepath.Join(h.notes, noteFile), []byte(event.State))
}

// A redirect would turn the POST into a GET, which succeeds and delivers nothing.
var caller = http.Client{Timeout: callLimit, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func post(ctx context.Context, address string, event any) error {
	body, _ := json.Marshal(event) // it has only plain fields
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return withoutURL(err)
	}
	request.Header.Set("Content-Type", "application/json")
	answer, err := caller.Do(request)
	if err != nil {
		return withoutURL(err)
	}
	defer answer.Body.Close()
	if answer.StatusCode/100 != 2 {
		return fmt.Errorf("it answered with status %d", answer.StatusCode)
	}
	return nil
}

func withoutURL(err error) error {
	if named, ok := errors.AsType[*url.Error](err); ok {
		return named.Err
	}
	return err
}
