package provider

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/pace"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/fault"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

// Authority knows what the mesh says: who may upload and submit jobs, and how
// this provider stands. It is safe for concurrent use.
type Authority struct {
	genesis  *mesh.Genesis // nil before the mesh is founded
	meshID   mesh.Hash
	charter  atomic.Pointer[mesh.Charters]
	founding *mesh.Charters                 // the value of charter with which Follow began
	auditors atomic.Pointer[pace.Landmarks] // of the latest charter known, which may be the founding one
	standing atomic.Pointer[Standing]
	stuck    atomic.Pointer[error] // why it cannot follow the mesh, if that is an ErrState
}

// ErrState marks an error of following the mesh that lies in the daemon's own state, and not with the auditors.
var ErrState = errors.New("the daemon has stopped following the mesh's verdicts")

// Standing is what a verdict says of this provider.
type Standing struct {
	Epoch mesh.Epoch
	Row   *verdict.ProviderRow // nil if no provider has this one's key
	// Catalog is the newest change that the verdict adopts.
	Catalog uint64
}

// NewAuthority starts from the founding charter. Update keeps it current.
func NewAuthority(genesis *mesh.Genesis) *Authority {
	a := &Authority{genesis: genesis, meshID: genesis.ID()}
	a.Update(genesis.Charter)
	return a
}

// Follow returns an Authority that asks latest for the verified charters and
// standing once a slot, until ctx ends. Charters may come with an error, and
// then have no standing. While the auditors cannot be reached, the last stays in
// force. The founding charter is used only while it cannot yet have changed: a
// restart must not bring back a client that the archive has removed. After an
// ErrState nobody is authorized, until the daemon can follow the mesh again.
func Follow(ctx context.Context, genesis *mesh.Genesis, log *slog.Logger, latest func(context.Context) (*mesh.Charters, Standing, error)) *Authority {
	a, schedule := NewAuthority(genesis), genesis.Schedule
	mayHaveChanged := func() bool { return time.Now().After(schedule.Start(schedule.First + 2)) }
	if mayHaveChanged() {
		a.charter.Store(nil)
	}
	a.founding = a.charter.Load()
	go func() {
		for ctx.Err() == nil {
			charters, standing, err := latest(ctx) // it gives up on servers that stall, and a long history takes long
			pause := max(schedule.SlotLength(), time.Second)
			if errors.Is(err, ErrState) {
				a.stuck.Store(&err)
				if mayHaveChanged() || a.charter.Load() != a.founding {
					a.charter.Store(nil) // a verdict that it cannot record may have removed a client
				}
			} else {
				a.stuck.Store(nil)
			}
			if charters != nil {
				if err == nil {
					a.standing.Store(&standing)
				}
				a.learn(charters)
			}
			if err != nil && ctx.Err() == nil && mayHaveChanged() {
				log.Warn("cannot follow the mesh's verdicts; reads are not affected", "error", err)
				pause = min(pause, 30*time.Second)
			}
			wait.For(ctx, pause)
		}
	}()
	return a
}

// RecallVerdict says that the daemon had verdict e before this start. If that shows that the
// founding charter may have changed, the daemon stops going by it, whatever its clock says.
func (a *Authority) RecallVerdict(e mesh.Epoch) {
	if e > a.genesis.Schedule.First {
		a.charter.CompareAndSwap(a.founding, nil)
	}
}

// ArchiveOnly takes uploads from one key and no jobs. It lets an archive place
// its first copies before there is a genesis.
func ArchiveOnly(archive keys.SignKey) *Authority {
	a := new(Authority)
	a.Update(&mesh.Charter{Archive: archive})
	return a
}

// Update replaces the charter with a later one that has been verified.
func (a *Authority) Update(charter *mesh.Charter) { a.learn(mesh.Unchanging(charter)) }

func (a *Authority) learn(charters *mesh.Charters) {
	var urls []string
	for _, auditor := range charters.Next.Roster {
		urls = append(urls, auditor.URL)
	}
	a.auditors.Store(pace.NewLandmarks(urls...))
	a.charter.Store(charters)
}

var errNoCharter = fault.Refuse(http.StatusServiceUnavailable, "this provider has seen no verdict yet, or cannot record the latest, so it cannot tell who is authorized")

// health returns why the daemon cannot tell who is authorized, if it needs to and cannot.
func (a *Authority) health() error {
	if a == nil {
		return nil
	} else if err := a.stuck.Load(); err != nil {
		return *err
	} else if a.charter.Load() == nil {
		return errNoCharter
	}
	return nil
}

// basis is for an upload that names none: the archive has signed at least what the
// last verdict adopts. The mesh's ID stands for the chain.
func (a *Authority) basis() upload.Basis {
	if standing := a.standing.Load(); standing != nil {
		return upload.Basis{Chain: a.meshID, Seq: standing.Catalog}
	}
	return upload.Unstated
}

var errAudited = fault.NoStore(fault.Unavailable("the store is empty, and the mesh audits copies here"))

// expectsNothing returns an error unless an empty store may be all that the
// mesh expects of this provider.
func (a *Authority) expectsNothing() error {
	switch standing := a.standing.Load(); {
	case standing == nil && a.charter.Load() == nil:
		return fault.Unavailable("the store is empty, and no verdict has said yet whether it should be")
	case standing != nil && standing.Row != nil && standing.Row.Runs > 0:
		return fmt.Errorf("%w in verdict %d: %s", errAudited, standing.Epoch, storage.AcceptHint)
	}
	return nil
}

// authorizes reports whether a key may act now. known is false while there is no charter to go by.
func (a *Authority) authorizes(key keys.SignKey) (authorized, known bool) {
	_, err := a.admit(key)
	return err == nil, !errors.Is(err, errNoCharter)
}

// admit returns the limits on key's jobs, if the running epoch's charter lets it act.
// A client that has yet to learn of a lower limit is held to the one before.
func (a *Authority) admit(key keys.SignKey) (*mesh.Params, error) {
	if a == nil {
		return nil, fault.Refuse(http.StatusForbidden, "this provider is read-only")
	}
	charters := a.charter.Load()
	if charters == nil {
		return nil, errNoCharter
	}
	var running mesh.Epoch
	if a.genesis != nil {
		running, _, _ = a.genesis.Schedule.At(time.Now())
	}
	charter := charters.For(running)
	if !charter.Authorizes(key) {
		return nil, fault.Refuse(http.StatusForbidden, "the archive has not authorized key %x", key)
	}
	earlier := charters.Own
	if running > charters.Epoch+1 {
		earlier = charters.Next
	}
	return new(job.Widest(charter.Params, earlier.Params)), nil
}
