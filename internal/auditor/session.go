package auditor

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditmesh/auditmesh/internal/agree/replica"
	"github.com/auditmesh/auditmesh/internal/auditor/store"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/format/inputs"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/system/spill"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

const (
	// The pause before trying a failed disk again doubles between these.
	minDiskPause = 250 * time.Millisecond
	maxDiskPause = 2 * time.Second
	// replayMemory is over twice what 300 honest auditors send in an epoch about 40,000 providers.
	// In a longer log, the parts of further values go to overflowDir as they are read.
	replayMemory = 24 << 20
	overflowDir  = "overflow" // in RecordsDir
)

// keepSession takes part in the mesh whenever the disk works.
func (n *node) keepSession(ctx context.Context) {
	for pause := minDiskPause; ; pause = min(2*pause, maxDiskPause) {
		began := time.Now()
		err := n.runSession(ctx)
		if ctx.Err() != nil {
			return
		}
		n.metrics.diskFailures.Inc()
		if n.report(troubleDisk, err) {
			n.observe(Event{Step: DiskFailed})
		}
		if time.Since(began) > 2*maxDiskPause {
			pause = minDiskPause
		}
		if !wait.For(ctx, pause) {
			return
		}
	}
}

// session is one life of the machine. Only its loop's goroutine touches it.
type session struct {
	*node
	ctx      context.Context
	tasks    sync.WaitGroup
	machine  *replica.Machine
	store    Store
	outbox   outbox
	overflow *spill.Folder

	wake   *time.Timer
	wakeAt time.Duration

	// final is the machine's last final verdict, which may not be published
	// yet. computed is the one last given to Computed.
	final, computed *held
	requested       *inputs.Set // what the machine last asked to have computed
	drafter         *drafter
	results         chan *held
	scoring         *scoring // nil until the first request of an epoch
	stopComputing   context.CancelFunc
	computingEnded  <-chan struct{} // closed when the last computation has; nil before the first
	fetched         chan *held      // nil after a failure
	fetching        bool
	announcedAt     time.Duration
	// floor is the first epoch that was not known to be final when the session began.
	floor mesh.Epoch
	// regainAt is the monotonic time before which a verdict that could not be regained is not tried again.
	regainAt atomic.Int64
	// findings has the outcome of each search for a later verdict, until stopSearching is called.
	findings      chan finding
	stopSearching context.CancelFunc
	// expected is the pending charter whose newcomers are let in, or nil.
	expected *mesh.Charter
	renamed  renaming

	watcher
	lag        lagMeter
	complaints rate.Sometimes
}

// runSession returns when ctx ends or the disk fails.
func (n *node) runSession(ctx context.Context) error {
	overflow := spill.New(filepath.Join(n.cfg.DataDir, RecordsDir, overflowDir))
	n.resumeFromShelf()
	kept, err := n.loadKept()
	if err != nil {
		return err
	}
	log, replay, err := n.openStore(overflow)
	if err != nil {
		return err
	}
	defer log.Close()
	n.report(troubleDisk, nil)

	ctx, cancel := context.WithCancel(ctx)
	s := &session{
		node: n, ctx: ctx, store: log, overflow: overflow, final: n.latest.Load(), wake: time.NewTimer(0), stopComputing: func() {},
		results: make(chan *held), fetched: make(chan *held, 1), outbox: outbox{written: make(chan error, 1)},
		drafter:    &drafter{due: make(chan struct{}, 1)},
		complaints: rate.Sometimes{First: 10, Interval: 10 * time.Second},
	}
	records, salvaged := machineRecords(replay.Records), machineRecords(replay.Salvaged)
	s.replay(slices.Concat(records, salvaged))
	s.floor = max(replay.Floor, n.shelf.Final()+1, kept.Stamp.Final+1)
	kept.Records, kept.Floor, kept.Damaged = records, s.floor, replay.Damage != nil
	s.machine = s.resume(kept)
	if err := overflow.Err(); err != nil { // the machine would take it for a loss from the log
		cancel()
		return err
	}
	log.Expire(s.machine.LastNeeded())
	s.connect()
	defer func() {
		// Hanging up tells peers at once, and makes them compare holdings with the next session.
		n.network.SetMembers(nil)
		n.snapshot.Store(nil)
		n.vouched = s.machine.Vouched()
		n.brake.Set(false)
		n.overloaded.Store(false)
		cancel()
		s.tasks.Wait()
	}()
	s.tasks.Go(func() { n.keepDrafting(ctx, s.drafter) })
	s.startSearching()
	s.startRegaining()
	s.heads.offerAgain(s.final.table.Epoch) // the last session may have failed to store them
	s.hearHeads()
	s.apply(s.machine.Tick(s.now()))
	s.resubmit(salvaged)
	return s.loop()
}

// resumeFromShelf moves on to a verdict that the last session published just before
// it failed. The log may have records that follow it, and no peer need have it.
func (n *node) resumeFromShelf() {
	if h := n.shelf.unannounced.Swap(nil); h != nil && h.table.Epoch > n.latest.Load().table.Epoch {
		n.giveNotice(h)
		n.advance(h)
		wait.Signal(n.history.gaps)
		n.observe(Event{Step: Final, Epoch: h.table.Epoch, Hash: h.certificate.Root, Traffic: n.Traffic()})
	}
}

// resubmit gives the machine this auditor's batches from behind damage to the log. A batch
// proves itself, which a vote does not. The machine holds each back until it has recovered,
// and refuses one for a slot that its peers show to have been signed.
func (s *session) resubmit(salvaged []replica.Record) {
	for _, b := range replica.StoredBatches(s.mesh, salvaged) {
		roster := s.final.charterFor(b.Epoch).Roster
		if seat, ok := roster.Seat(b.Author); ok && s.isSelf(roster[seat]) {
			effects, _ := s.machine.Submit(s.now(), b) // it refuses those of final epochs
			s.apply(effects)
		}
	}
}

func machineRecords(stored []store.Record) []replica.Record {
	records := make([]replica.Record, len(stored))
	for i, r := range stored {
		records[i] = replica.Record(r)
	}
	return records
}

// openStore also proves that the disk takes a write, before any peer is called.
func (n *node) openStore(overflow *spill.Folder) (Store, store.Replay, error) {
	open := n.seams.OpenStore
	if open == nil {
		open = func(dir string) (Store, store.Replay, error) {
			log, replay, err := store.OpenKeeping(dir, replica.Loader(n.mesh, overflow, replayMemory))
			if err == nil {
				seldom := rate.Sometimes{Interval: time.Minute}
				log.Warn = func(err error) { seldom.Do(func() { n.log.Warn("cannot delete old records", "error", err) }) }
			}
			return log, replay, err
		}
	}
	log, replay, err := open(filepath.Join(n.cfg.DataDir, RecordsDir))
	if err != nil {
		return nil, replay, err
	}
	if replay.Damage != nil {
		n.log.Error("damaged records were set aside; what they held will be asked of peers", "error", replay.Damage)
		n.metrics.diskFailures.Inc()
	}
	if err := log.Commit(nil, 0); err != nil {
		return nil, replay, errors.Join(err, log.Close())
	}
	return log, replay, nil
}

func (s *session) resume(kept replica.Log) *replica.Machine {
	cfg := replica.Config{Genesis: s.cfg.Genesis, Secrets: s.cfg.secrets(), Adoptable: s.adoptable, Overflow: s.overflow}
	cfg.Vouched = s.vouched
	cfg.Nonce = newNonce(s.final.next)
	return replica.New(cfg, s.final.summary(), kept)
}

func (s *session) loop() error {
	watch := time.NewTicker(watchEvery)
	defer watch.Stop()
	s.watch()
	hear := s.hear
	for {
		if err := s.overflow.Err(); err != nil { // the next session fills it again from the log
			return err
		}
		s.hearHeads() // before any event that could make the machine sign
		// A disk that falls behind slows peers down, instead of filling memory.
		peers := s.network.Ready()
		if s.outbox.full() {
			peers = nil
		}
		s.lag.drained = s.lag.drained || len(peers) == 0 // waiting for the disk is no lag
		own := s.own
		if s.deferred != nil {
			own = nil
		}
		select {
		case <-s.ctx.Done():
			return nil
		case err := <-s.outbox.written:
			if err != nil {
				return err
			}
			s.releaseWritten()
		case <-s.outbox.gathered:
			s.endGathering()
		case <-peers:
			s.network.Next(hear)
		case s.deferred = <-own:
			s.submitDeferred()
		case h := <-s.results:
			s.hearComputed(h)
		case h := <-s.fetched:
			if s.hearFetched(h); h == nil {
				s.startRegaining()
			}
		case <-s.heads.arrived:
		case f := <-s.findings:
			s.hearFinding(f)
		case offered := <-s.words:
			s.hearWord(offered)
		case <-s.wake.C:
			s.wakeAt = -1
			s.apply(s.machine.Tick(s.now()))
		case due := <-watch.C:
			s.yieldToLag(due)
			s.watch()
			s.startRegaining()
			s.submitDeferred()
			s.forgetOlderIDs()
			s.overflow.DropUpTo(uint64(s.final.table.Epoch))
			s.endSearchIfCurrent()
			if s.pending.Charter() != s.expected {
				s.connect()
			}
		}
	}
}

// hear gives the machine an event of the peer network, under each ID that the peer has.
func (s *session) hear(e peer.Event) {
	if _, stale := s.renamed.newer[e.Peer]; stale {
		return
	}
	if e.Kind == peer.Message && s.seams.Incoming != nil && !s.seams.Incoming(e.Peer, e.Data) {
		return
	}
	rest := s.hearAs(e.Peer, e)
	if older, ok := s.renamed.older[e.Peer]; ok {
		rest = min(rest, s.hearAs(older, e)) // most messages are of use under only one
	}
	if rest > 0 || e.Kind == peer.Up {
		s.network.Rest(e.Peer, rest)
	}
}

// hearAs returns how long the peer should be left unread.
func (s *session) hearAs(id mesh.AuditorID, e peer.Event) (rest time.Duration) {
	switch e.Kind {
	case peer.Up:
		rest = s.machine.Charge(s.now(), id, e.Overhead)
		s.apply(s.machine.PeerUp(s.now(), id))
	case peer.Down:
		s.apply(s.machine.PeerDown(s.now(), id))
	case peer.Message:
		effects, err := s.machine.Receive(s.now(), id, e.Data)
		rest = effects.Rest
		if s.apply(effects); err != nil {
			s.metrics.badMessages.Inc()
			s.complaints.Do(func() { s.log.Warn("refused a message", "error", err) })
		}
	}
	return rest
}
