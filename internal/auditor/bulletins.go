package auditor

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/agree/suspend"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/durable"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// bulletinFile, in Config.DataDir, has a recent bulletin. After a restart of
	// every auditor it tells them which providers to try first. Nothing else depends on it.
	bulletinFile = "bulletin"
	// saveBulletinEvery is the least time between two writes of that file.
	saveBulletinEvery = 5 * time.Second
	// longStop is how long bulletins may stop before that is a problem. Restarts stop them for less.
	longStop = 3 * time.Minute
)

// bulletins is how the rest of the auditor reaches the goroutine of keepBulletins.
type bulletins struct {
	due chan struct{} // there are new findings, or a new verdict

	mu     sync.Mutex
	found  []bulletin.Entry
	status suspend.Status
	// stopped is when the status began to give a reason for signing none.
	stopped time.Time
}

// find records changes to this auditor's findings. The reason Unlisted withdraws one.
// It never blocks, and any goroutine may call it.
func (b *bulletins) find(changes []bulletin.Entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.found = append(b.found, changes...)
	wait.Signal(b.due)
}

func (b *bulletins) takeFound() (changes []bulletin.Entry) {
	b.mu.Lock()
	defer b.mu.Unlock()
	changes, b.found = b.found, nil
	return changes
}

func (b *bulletins) current() suspend.Status {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.status
}

func (b *bulletins) setStatus(s suspend.Status) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.status.Why == "" {
		b.stopped = time.Now()
	}
	b.status = s
}

// problem says why the auditor has long been able to sign no bulletin, or is empty.
func (b *bulletins) problem() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.status.Why == "" || time.Since(b.stopped) < longStop {
		return ""
	}
	return "it can sign no bulletins: " + b.status.Why
}

// Find implements Handle.
func (n *node) Find(changes []bulletin.Entry) { n.bulletins.find(changes) }

// postBulletin serves a certified bulletin that is newer than all before it.
func (n *node) postBulletin(b *bulletin.Bulletin) {
	n.shelf.Bulletins.Post(b)
	if n.seams.Posted != nil {
		n.seams.Posted(b)
	}
	n.runner.LearnBulletin(b.List)
	n.log.Debug("bulletin is certified", "time", b.Head.Time(), "providers", b.List.Len())
}

func (n *node) bulletinAge(s *suspend.Status) time.Duration {
	if s.Newest.Millis == 0 {
		return time.Since(n.began)
	}
	return n.seams.Now().Sub(s.Newest.Time())
}

// bulletinHost runs a suspend.Machine. Only keepBulletins' goroutine touches it.
type bulletinHost struct {
	*node
	machine *suspend.Machine
	port    *peer.Port
	wake    *time.Timer
	wakeAt  time.Duration

	// terms were made from this verdict and this change of the catalog.
	terms    suspend.Terms
	verdict  *held
	imported uint64

	complaints rate.Sometimes
}

// keepBulletins takes part in bulletins. It runs beside the session, and neither waits for the other.
func (n *node) keepBulletins(ctx context.Context) {
	h := &bulletinHost{
		node: n, port: n.network.Port(peer.Bulletins), wake: time.NewTimer(0),
		complaints: rate.Sometimes{First: 10, Interval: 10 * time.Second},
	}
	defer h.wake.Stop()
	h.updateTerms()
	h.machine = suspend.New(h.moment(), h.terms)
	h.restore()
	for {
		select {
		case <-ctx.Done():
			return
		case <-h.port.Ready():
			h.port.Next(h.hear)
		case <-n.bulletins.due:
			h.followTerms()
			h.apply(h.machine.Find(h.moment(), n.bulletins.takeFound()))
		case <-h.wake.C:
			h.wakeAt = -1
			h.followTerms()
			h.apply(h.machine.Tick(h.moment()))
			n.bulletins.setStatus(h.machine.Status())
		}
	}
}

func (h *bulletinHost) moment() suspend.Now { return suspend.Now(h.now()) }

func (h *bulletinHost) hear(e peer.Event) {
	switch e.Kind {
	case peer.Up:
		h.apply(h.machine.PeerUp(h.moment(), e.Peer))
	case peer.Down:
		h.apply(h.machine.PeerDown(h.moment(), e.Peer))
	case peer.Message:
		effects, err := h.machine.Receive(h.moment(), e.Peer, e.Data)
		h.port.Rest(e.Peer, effects.Rest)
		if h.apply(effects); err != nil {
			h.metrics.badMessages.Inc()
			h.complaints.Do(func() { h.log.Warn("refused a message", "error", err) })
		}
	}
}

func (h *bulletinHost) apply(effects suspend.Effects) {
	// An early tick is harmless, so the timer is only ever brought forward.
	if h.wakeAt < 0 || effects.Wake < h.wakeAt {
		h.wakeAt = effects.Wake
		h.wake.Reset(effects.Wake - time.Since(h.began))
	}
	for _, e := range effects.Send {
		h.sendOn(peer.Bulletins, e.To, e.Data)
	}
	if effects.Recalled != nil {
		h.runner.LearnBulletin(*effects.Recalled)
	}
	if effects.Certified != nil {
		h.bulletins.setStatus(h.machine.Status())
		h.postBulletin(effects.Certified)
	}
}

func (h *bulletinHost) followTerms() {
	if h.updateTerms() {
		h.apply(h.machine.SetTerms(h.moment(), h.terms))
	}
}

// updateTerms brings terms up to the latest verdict and catalog, and reports whether either was new.
func (h *bulletinHost) updateTerms() bool {
	latest, imported := h.latest.Load(), h.catalog.Head().Seq
	if latest == h.verdict && imported == h.imported {
		return false
	}
	h.verdict, h.imported = latest, imported
	t := &h.terms
	if version, err := h.catalog.Latest(); err == nil {
		t.Providers = max(t.Providers, len(version.Providers()))
	}
	if charter := latest.table.Next.Charter; charter != t.Charter {
		t.Charter, t.Panel = charter, verdict.NewPanel(h.mesh, latest.next.Roster)
	}
	t.Epoch, t.Roster, t.Self = latest.table.Epoch, make([]mesh.AuditorID, len(latest.next.Roster)), -1
	renamed := renamingOf(latest.next.Roster, latest.after.Roster)
	for seat, a := range latest.next.Roster {
		t.Roster[seat] = renamed.connections([]mesh.AuditorID{a.ID})[0]
		for _, secret := range h.cfg.secrets() {
			if secret.Public().Sign == a.Keys.Sign {
				t.Self, t.Sign = seat, secret.SignBLS
			}
		}
	}
	return true
}

func (h *bulletinHost) restore() {
	encoded, err := os.ReadFile(filepath.Join(h.cfg.DataDir, bulletinFile))
	if err == nil {
		var effects suspend.Effects
		effects, err = h.machine.Restore(h.moment(), encoded)
		h.apply(effects)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, suspend.ErrOtherTerms) {
		h.log.Warn("cannot use the saved bulletin; a peer's will be fetched", "error", err)
	}
}

// keepSavingBulletins writes bulletinFile when the list or the verdict under it has changed.
func (n *node) keepSavingBulletins(ctx context.Context) {
	durable.RemoveStale(n.cfg.DataDir, "."+bulletinFile+"*", 0)
	var saved bulletin.Header
	for {
		posting := n.shelf.Bulletins.Newest()
		if b := posting.Bulletin; b != nil && (b.Head.List != saved.List || b.Head.Epoch != saved.Epoch) {
			if err := durable.WriteFile(filepath.Join(n.cfg.DataDir, bulletinFile), posting.Encoded); err != nil {
				n.log.Debug("cannot save the bulletin", "error", err) // the session reports a failing disk
			} else {
				saved = b.Head.Header
			}
			wait.For(ctx, saveBulletinEvery)
		}
		select {
		case <-ctx.Done():
			return
		case <-posting.Superseded:
		}
	}
}
