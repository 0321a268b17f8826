package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/osfile"
)

// A routeMark is the head of the newest verdict that has routed a read without a search. It keeps every
// client of the state folder from going back to an older epoch. Nothing else may rest on it, since retired keys may have signed it.
type routeMark struct {
	state *state
	file  watchedFile

	mu      sync.Mutex
	head    *verdict.Head // outlives a file that is deleted or restored
	encoded []byte        // of the file, when it was last read
}

func (m *routeMark) path() string { return filepath.Join(m.state.dir, "routed") }

// get returns the mark, or nil.
func (m *routeMark) get() (*verdict.Head, error) {
	data, err := m.file.read(m.path())
	m.mu.Lock()
	defer m.mu.Unlock()
	if errors.Is(err, fs.ErrNotExist) || err == nil && m.head != nil && bytes.Equal(data, m.encoded) {
		return m.head, nil
	} else if err != nil && m.state.spare != nil { // the disk may have failed, and this client writes no mark
		return m.head, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrState, err)
	}
	stored, err := decodeMark(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %s is damaged (%w); deleting it lets the client go on, at the risk of an older verdict", ErrState, m.path(), err)
	}
	if m.encoded = data; m.head == nil || stored.Epoch >= m.head.Epoch {
		m.head = stored
	}
	return m.head, nil
}

// raise moves the mark up to head. It fails if the folder has a newer verdict of either kind.
func (m *routeMark) raise(head *verdict.Head) error {
	unlock, err := lock(m.state.dir, "lock", m.state.checkDir)
	if err != nil {
		return err
	}
	defer unlock()
	routed, err := m.get()
	if err != nil {
		return err
	}
	data, err := osfile.ReadFile(m.state.markPath())
	if err == nil {
		if recorded, err := decodeMark(data); err != nil || recorded.Mesh != head.Mesh || recorded.Epoch > head.Epoch {
			return errNewerMark
		}
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if routed != nil && (routed.Mesh != head.Mesh || routed.Epoch > head.Epoch) {
		return errNewerMark
	}
	if err := m.state.recordFounding(); err != nil {
		return err
	}
	if routed != nil && routed.Certificate.Root == head.Certificate.Root {
		return durable.SyncDir(m.state.dir) // its writer may have died before that
	}
	if err := replaceFile(m.path(), encodeMark(head)); err != nil {
		return err
	}
	_, err = m.get()
	return err
}

var errNewerMark = errors.New("the state folder has a newer verdict")

// forget removes a mark that has proved false.
func (m *routeMark) forget(head *verdict.Head) error {
	unlock, err := lock(m.state.dir, "lock", m.state.checkDir)
	if err != nil {
		return err
	}
	defer unlock()
	if now, err := m.get(); err != nil || now == nil || now.Certificate.Root != head.Certificate.Root {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.head = nil
	return osfile.RemoveAll(m.path())
}

// behindRoutes reports whether a read has gone by a newer verdict than v, or may have.
func (c *Client) behindRoutes(v *Verdict) bool {
	routed, err := c.routed.get()
	return err != nil || routed != nil && routed.Epoch > v.Epoch
}

// An UnconfirmedRouteError is the ErrNoVerdict of a client whose newest verdict has only routed a read, while no server
// confirms it. It holds what can be shown of that verdict. Nothing can be looked up in it, since retired keys may have signed it.
type UnconfirmedRouteError struct {
	Summary
	// Overdue is as Verdict.Overdue.
	Overdue bool
	cause   error
}

func (e *UnconfirmedRouteError) Error() string {
	return fmt.Sprintf("a read has gone by verdict %d, which no server confirms: %v", e.Epoch, e.cause)
}

func (e *UnconfirmedRouteError) Unwrap() error { return e.cause }

func (c *Client) unconfirmedRoute(routed *verdict.Head, cause error) error {
	charter, err := c.state.readCharter(routed)
	if err != nil || routed.Mesh != c.pool.Origin().Mesh {
		return errors.Join(cause, err)
	}
	v := c.newVerdict(routed, charter)
	return &UnconfirmedRouteError{v.Summary, v.Overdue(), cause}
}

// surveyPastRoutes is survey, and returns no verdict that is older than one that has routed a read.
func (c *Client) surveyPastRoutes(ctx context.Context, search func(trusted *verdict.Header) (*remote.Found, error)) (*Verdict, error) {
	v, failure := c.survey(ctx, search)
	routed, err := c.routed.get()
	if errors.Is(failure, ErrNoVerdict) && routed != nil && c.state.filed(routed) {
		c.askFiledAuditors()
		v, failure = c.survey(ctx, search)
	}
	switch {
	case errors.Is(failure, ErrNoVerdict) && routed != nil:
		return nil, c.unconfirmedRoute(routed, failure)
	case failure != nil:
		return nil, failure
	case err != nil:
		return nil, err
	case routed == nil || routed.Epoch <= v.Epoch:
		return v, nil
	case routed.Mesh != v.head.Mesh:
		return nil, c.otherGenesis(v.Epoch, routed)
	case v.Unconfirmed != nil:
		return nil, c.unconfirmedRoute(routed, fmt.Errorf("%w: %w", ErrNoVerdict, v.Unconfirmed))
	}
	found, err := c.pool.LatestBeside(ctx, &v.head.Header, routed)
	switch {
	case err == nil:
		if v, err = c.accept(ctx, found); err != nil || v.Epoch >= routed.Epoch {
			return v, err
		}
	case !errors.Is(err, remote.ErrFalseRoute):
		return nil, c.unconfirmedRoute(routed, fmt.Errorf("%w: %w", ErrNoVerdict, err))
	}
	c.shortcuts.last.Store(nil)
	if err := c.routed.forget(routed); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrState, err)
	}
	return v, nil
}
