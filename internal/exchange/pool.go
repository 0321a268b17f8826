package exchange

import (
	"math"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/system/fan"
)

const (
	// Patience is how long an answer may take before the question is repeated.
	// It covers a round trip of 200 ms and a sync at the other end.
	Patience = 600 * time.Millisecond
	// Never is the time of something that is not due.
	Never = time.Duration(math.MaxInt64)
	// Everyone addresses a message to all other seats.
	Everyone = -1

	// workGap lets a burst of messages share one pass over the seals and wants.
	workGap = 5 * time.Millisecond
)

// Config describes one auditor's part in one epoch.
type Config struct {
	Scope
	Seat   int
	Secret *keys.Secret
	// Overflow, if not nil, bounds the memory that held values take.
	Overflow Overflow
	// Adoptable, if not nil, returns the change that our seal would name if there
	// were none after limit, or zero.
	Adoptable func(limit uint64) mesh.CatalogRef
	// AdoptWait is how long a quorum of seals waits for those of other connected seats, if they could
	// adopt a later change. A quick liar can keep changes from any quorum whose last member is slower.
	AdoptWait time.Duration
}

// Send is a message for one seat, or Everyone.
type Send struct {
	To      int
	Message Message
}

// Output is what a Pool leaves to its caller. Save must be on disk before the
// rest is acted on: that is what makes an acknowledgement or a seal true.
type Output struct {
	Save     []Message
	Send     []Send
	Receipts []*Receipt
	Accepted []*batch.Batch   // newly held batches that peers sent
	Forked   []mesh.AuditorID // newly proved
}

// Pool is one auditor's holdings for one epoch. Times are readings of a
// monotonic clock. It is not safe for concurrent use.
type Pool struct {
	Scope
	cfg    Config
	quorum int

	// batches has the first version of each position to arrive. An entry never
	// changes, so seals and listings can be kept as differences from it.
	batches   []*batch.Batch
	held      *bitset.BitSet
	heldIDs   spelling
	forks     []*Fork // by seat
	forkCount int
	proofs    []ration // by seat: requests for the proof that it forked
	heldBytes int
	unsealed  int
	settled   *bitset.BitSet // held, or of an author proved to have forked

	horizon uint // positions from here on are not taken yet
	started bool
	closed  bool           // acknowledges nothing more
	owed    *bitset.BitSet // to acknowledge at Start
	own     []collection   // by slot

	peers []peer
	debts *Debts
	fetcher
	sealing
	echoes
	proposals

	now      time.Duration
	workedAt time.Duration
	wake     time.Duration
	out      Output
}

// peer is what a Pool remembers of a seat.
type peer struct {
	up      bool
	echo    []uint64 // rising
	outline *heardOutline
	supplier
	allowances
}

// New returns an empty pool. It stores and fetches, but acknowledges nothing
// until Start.
func New(cfg Config) *Pool {
	size := uint(cfg.Positions())
	peers := make([]peer, cfg.Seats())
	for seat := range peers {
		peers[seat].allowances = newAllowances()
	}
	return &Pool{
		Scope:     cfg.Scope,
		cfg:       cfg,
		quorum:    cfg.Charter.Roster.Quorum(),
		batches:   make([]*batch.Batch, size),
		held:      bitset.New(size),
		heldIDs:   make(spelling, cfg.Positions()*idSize),
		forks:     make([]*Fork, cfg.Seats()),
		proofs:    make([]ration, cfg.Seats()),
		settled:   bitset.New(size),
		horizon:   size,
		owed:      bitset.New(size),
		own:       make([]collection, cfg.Slots),
		peers:     peers,
		debts:     &Debts{cfg.Scope, make([]debt, cfg.Seats())},
		fetcher:   fetcher{missing: bitset.New(size), requests: make([]request, size), cursor: fan.Cursor(cfg.Seat)},
		sealing:   sealing{seals: make([]*heardSeal, cfg.Seats()), drafts: make([]*heardSeal, cfg.Seats()), listings: map[mesh.Hash]*listing{}, queries: map[mesh.Hash]*ration{}, quorumAt: Never, readyAt: Never, amendedAt: Never},
		proposals: proposals{valid: map[mesh.Hash]*Proposal{}, spares: map[mesh.Hash]*spare{}, askedAt: map[mesh.Hash]time.Duration{}},
		echoes:    echoes{echoers: map[uint64]int{}},
		workedAt:  -workGap,
		wake:      Never,
	}
}

// Restore replays one message of Output.Save. Call it for each, in order,
// before anything else. An error means that the log has lost something.
func (p *Pool) Restore(saved Message) error {
	defer func() { p.out = Output{} }()
	switch m := saved.(type) {
	case *Batch:
		return p.restoreBatch(m)
	case *Spare:
		return p.restoreSpare(m)
	case *Headers:
		return p.hearHeaders(m)
	case *Sealed:
		return p.restoreSeal(m)
	case *Listing:
		return p.restoreListing(m)
	case *Proposal:
		return p.restoreProposal(m)
	}
	return invalidf("record of kind %d", saved.Kind())
}

// Start ends recovery: from now on the pool acknowledges what it stores, and may amend its seal.
func (p *Pool) Start(now time.Duration) {
	p.now, p.started = now, true
	p.stir()
	for pos := range p.owed.EachSet() {
		p.acknowledge(pos)
	}
}

// Close stops acknowledgements without a seal, for an auditor that may have
// sealed and forgotten it.
func (p *Pool) Close() { p.closed = true }

// TakeUpTo makes the pool ignore peers' batches from the given slot on, so that
// liars cannot fill an epoch ahead of its time. They are fetched when next claimed.
func (p *Pool) TakeUpTo(slot int) { p.horizon = uint(min(slot, p.Slots) * p.Seats()) }

// SetConnected says whether a seat can be reached.
func (p *Pool) SetConnected(seat int, up bool) {
	pr := &p.peers[seat]
	if pr.up = up; up && pr.failed && pr.pardons < maxPardons {
		pr.failed, pr.strikes = false, 0
		pr.pardons++
	}
	if !up && p.missing.Any() {
		p.cancelRequests(seat)
	}
	if up && p.echoed != nil {
		p.send(seat, &Echo{p.echoed})
	}
	p.stir()
}

// Receive handles a message from a seat. An error shows that the sender is
// faulty; the pool remains usable.
func (p *Pool) Receive(now time.Duration, from int, msg Message) error {
	p.now = now
	switch m := msg.(type) {
	case *Batch:
		return p.hearBatch(from, m)
	case *Spare:
		return p.hearSpare(m)
	case *Ack:
		return p.hearAck(from, m)
	case *Want:
		return p.hearWant(from, m)
	case *Headers:
		return p.hearHeaders(m)
	case *Sealed:
		return p.hearSealed(from, m)
	case *Draft:
		p.hearDraft(from, m)
		return nil
	case *Outline:
		p.hearOutline(from, m)
		return nil
	case *Query:
		return p.hearQuery(from, m)
	case *Listing:
		return p.hearListing(from, m)
	case *Proposal:
		return p.hearProposal(from, m)
	case *Echo:
		return p.hearEcho(from, m)
	}
	return invalidf("message of kind %d", msg.Kind())
}

// Progress describes the pool to peers.
func (p *Pool) Progress() Progress {
	return Progress{
		Held:   NewInventory(p.held, p.Seats(), p.Slots),
		Forked: SeatInventory(p.Seats(), func(seat int) bool { return p.forks[seat] != nil }),
		Seals:  SeatInventory(p.Seats(), func(seat int) bool { return p.seals[seat] != nil }),
	}
}

// HearProgress compares a peer's holdings with ours. This is the anti-entropy
// that makes up for every lost batch, acknowledgement, proof and seal.
func (p *Pool) HearProgress(now time.Duration, from int, pr *Progress) {
	p.now = now
	held, seals := pr.Held.Expand(p.Seats(), p.Slots), pr.Seals.Expand(p.Seats(), 1)
	p.offer(from, held, p.pushTime())
	var want Want
	if !seals.Test(uint(from)) {
		want.Acks = p.lostAcks(from, held)
	}
	for seat := range pr.Forked.Expand(p.Seats(), 1).EachSet() {
		if p.forks[seat] == nil {
			want.Headers = append(want.Headers, p.Position(int(seat), 0))
		}
	}
	if want.Headers = p.rationProofs(want.Headers); len(want.Acks)+len(want.Headers) > 0 {
		p.send(from, &want)
	}
	if !seals.Test(uint(p.cfg.Seat)) {
		p.repeatSeal(from)
	}
}

// Unsealed returns how many batches have been stored since our seal.
func (p *Pool) Unsealed() int { return p.unsealed }

// Tick does whatever has become due. Call it after each event, and at Wake.
func (p *Pool) Tick(now time.Duration) {
	if p.now = now; now < p.wake {
		return
	}
	p.workedAt, p.wake = now, Never
	p.examineDrafts()
	p.examineSeals()
	p.examineCandidates()
	p.requestMissing()
}

// Wake returns when Tick must next be called, or Never.
func (p *Pool) Wake() time.Duration { return p.wake }

// Drain returns and forgets the output so far.
func (p *Pool) Drain() Output {
	out := p.out
	p.out = Output{}
	return out
}

// Counts is a summary for an operator.
type Counts struct {
	Batches     int `json:"batches"`
	Missing     int `json:"missing"` // batches that peers claim, and that have not arrived
	Forks       int `json:"forks"`
	Seals       int `json:"seals"`
	UsableSeals int `json:"usable_seals"` // seals whose batches are all here
}

// Counts summarizes the pool.
func (p *Pool) Counts() Counts {
	c := Counts{Batches: int(p.held.Count()), Missing: int(p.missing.Count()), Forks: p.forkCount, UsableSeals: p.usable}
	for seat := range p.Seats() {
		if p.seals[seat] != nil {
			c.Seals++
		}
	}
	return c
}

// stir asks for a pass over the seals, candidates and wants soon.
func (p *Pool) stir() { p.wake = min(p.wake, p.workedAt+workGap) }

// due reports whether a time has come, and otherwise asks to be woken then.
func (p *Pool) due(t time.Duration) bool {
	if p.now < t {
		p.wake = min(p.wake, t)
	}
	return p.now >= t
}

func (p *Pool) send(to int, m Message) {
	p.debts.note(to, m, p.sealed != nil)
	p.out.Send = append(p.out.Send, Send{to, m})
}

func (p *Pool) save(m Message) { p.out.Save = append(p.out.Save, m) }
