package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/auditmesh/auditmesh/internal/exchange"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// These are the attacks that scenarios/full-faults.yaml combines, as package
// lab/node mounts them. Three liars in five are colluders, and the rest accomplices.

func splitLiars(liars []*node) (colluders, accomplices []*node) {
	return liars[:len(liars)*20/33], liars[len(liars)*20/33:]
}

func forkWithholdAndFlood(w *world, liars, _ []*node) {
	colluders, accomplices := splitLiars(liars)
	w.equivocate(colluders)
	w.withhold(accomplices)
	w.flood(liars)
}

// badDay is the mix of scenarios/bad-day.yaml. The last fifth of the liars lie only inside their batches.
func badDay(w *world, liars, _ []*node) {
	fifth := func(i int) []*node { return liars[(i*len(liars)+4)/5 : ((i+1)*len(liars)+4)/5] }
	forkers, hoarders, stallers, slanderers := fifth(0), fifth(1), fifth(2), fifth(3)
	w.equivocate(forkers)
	w.withhold(hoarders)
	w.flood(slices.Concat(forkers, hoarders))
	w.signPhantoms(stallers)
	w.stall(stallers)
	w.reportLate(slanderers)
}

// worstDay is badDay with offers that differ, and a set that nobody can guess. Each forker shows a few auditors
// versions that no other gets, and the last fifth of the liars show their last batches to half, just before the seals.
func worstDay(w *world, liars, honest []*node) {
	badDay(w, liars, honest)
	rng, fifth := rand.New(rand.NewChaCha8(w.id)), (len(liars)+4)/5
	w.at(2*w.genesis.Schedule.SlotLength(), func() {
		for _, liar := range liars[:fifth] {
			for rare := range uint64(3) {
				w.inject(liar, honest[rng.IntN(len(honest))], 1, &exchange.Batch{Raw: w.sign(liar, 1, 1, 8+rare).Bytes()})
			}
		}
	})
	last := liars[len(liars)-fifth+1:]
	w.at(epochLength, func() { mute(last) })
	w.at(w.cutoff(1)-2*oneWay, func() {
		for _, liar := range last {
			raw := w.sign(liar, 1, w.lastSlot(), 0).Bytes()
			for _, n := range honest {
				if n.id%2 == 0 {
					w.inject(liar, n, 1, &exchange.Batch{Raw: raw})
				}
			}
		}
	})
}

// withhold gives data to one peer in ten, and goes on claiming to hold it.
func (w *world) withhold(liars []*node) {
	w.edit(liars, func(from, to *node, p Packet) exchange.Message {
		switch p.Message.(type) {
		case *exchange.Batch, *exchange.Spare, *exchange.Listing, *exchange.Headers:
			if w.now > epochLength/6 && (to.id+from.id)%10 != 0 {
				return nil
			}
		}
		return p.Message
	})
}

// forkInTheOpen is forkWithholdAndFlood with the forks proved in mid-epoch.
// Each auditor has by then taken other batches, so no two seals are alike.
func forkInTheOpen(w *world, liars, honest []*node) {
	forkWithholdAndFlood(w, liars, honest)
	colluders, _ := splitLiars(liars)
	w.proveForksMidway(colluders)
}

// proveForksMidway shows each auditor each proof just before or just after the third slot's batch.
func (w *world) proveForksMidway(colluders []*node) {
	rng, slotEnd := rand.New(rand.NewPCG(3, 4)), 3*w.genesis.Schedule.SlotLength()+w.batchDelay
	for _, liar := range colluders {
		w.at(slotEnd-3*oneWay, func() {
			proof := &exchange.Headers{Signed: []batch.Signed{w.sign(liar, 1, 1, 1).Signed, w.sign(liar, 1, 1, 2).Signed}}
			for _, n := range w.nodes {
				if n != liar {
					w.at(slotEnd+time.Duration(2*rng.IntN(2)-1)*2*oneWay, func() { w.inject(liar, n, 1, proof) })
				}
			}
		})
	}
}

func stallSealPhantomsAndReportLate(w *world, liars, _ []*node) {
	colluders, accomplices := splitLiars(liars)
	w.reportLate(colluders)
	w.signPhantoms(accomplices)
	w.stall(liars)
}

// reportLate holds back the liars' own batches until just before cutoff.
func (w *world) reportLate(liars []*node) {
	release := w.cutoff(1) - w.genesis.Schedule.Grace()/4
	type delivery struct {
		from, to *node
		data     []byte
	}
	var held []delivery // every push, and every answer to an honest auditor
	encoded := map[batch.Header][]byte{}
	for _, n := range liars {
		n.extraRuns = 2 * w.runs // slander makes a batch larger
	}
	w.edit(liars, func(from, to *node, p Packet) exchange.Message {
		header, ok := ownBatch(from, p)
		if !ok || w.now >= release {
			return p.Message
		}
		if encoded[header.Header] == nil {
			encoded[header.Header] = p.Encode()
		}
		if !to.faulty || w.now < w.genesis.Schedule.SlotLength()*time.Duration(header.Slot+1)+w.batchDelay+oneWay {
			held = append(held, delivery{from, to, encoded[header.Header]})
		}
		return nil
	})
	w.at(release+oneWay, func() {
		for _, d := range held {
			w.arrive(d.from, d.to, d.data)
		}
	})
}

// signPhantoms makes the liars seal digests that stand for no listing.
func (w *world) signPhantoms(liars []*node) {
	w.edit(liars, func(from, _ *node, p Packet) exchange.Message {
		if m, ok := p.Message.(*exchange.Sealed); ok {
			m.Seal.Digest = mesh.Sum("phantom", m.Seal.Signature[:])
			scope := from.m.open[0].Scope // A slow liar's epoch can become final in the step that sends its seal.
			scope.Epoch = p.Epoch
			m.Seal.Signature = from.secrets[0].Sign(scope.SealDigest(&m.Seal))
		}
		return p.Message
	})
}

// stall shows seals and votes to half of the peers, serves no proposal, and spoils root signatures.
func (w *world) stall(liars []*node) {
	w.edit(liars, func(from, to *node, p Packet) exchange.Message {
		switch m := p.Message.(type) {
		case *exchange.Proposal:
			return nil
		case *Share:
			m.Signature = from.secrets[0].Public().Possession
		case *Vote, *exchange.Sealed:
			if to.id%2 == 1 {
				return nil
			}
		}
		return p.Message
	})
}

// abstaining adds to an attack that the liars never help: every honest auditor is then needed at every step.
func abstaining(a attack) attack {
	return func(w *world, liars, honest []*node) {
		a(w, liars, honest)
		w.edit(liars, func(_, _ *node, p Packet) exchange.Message {
			if kind := p.Message.Kind(); kind == KindVote || kind == KindHolding || kind == exchange.KindEcho {
				return nil
			}
			if m, ok := p.Message.(*Share); ok {
				m.Signature = liars[0].secrets[0].Public().Possession
			}
			return p.Message
		})
	}
}

// edit passes what some auditors send through one more function.
func (w *world) edit(senders []*node, change func(from, to *node, p Packet) exchange.Message) {
	earlier := w.tamper
	w.tamper = func(from, to *node, p Packet) exchange.Message {
		if earlier != nil {
			p.Message = earlier(from, to, p)
		}
		if p.Message == nil || !slices.Contains(senders, from) {
			return p.Message
		}
		return change(from, to, p)
	}
}

func ownBatch(from *node, p Packet) (batch.Signed, bool) {
	m, ok := p.Message.(*exchange.Batch)
	if !ok {
		return batch.Signed{}, false
	}
	header, err := batch.Peek(m.Raw)
	return header, err == nil && header.Author == from.id
}

// equivocate shows eight versions of every slot but the first.
func (w *world) equivocate(liars []*node) {
	twins := map[[3]int][]byte{}
	w.edit(liars, func(from, to *node, p Packet) exchange.Message {
		if m, ok := p.Message.(*Share); ok && to.id%2 == 1 {
			m.Root[0]++
		}
		header, ok := ownBatch(from, p)
		if !ok || header.Slot == 0 {
			return p.Message
		}
		key := [3]int{int(from.id), int(header.Slot), int(to.id % 8)}
		if twins[key] == nil {
			twins[key] = w.sign(from, p.Epoch, header.Slot, uint64(key[2])).Bytes()
		}
		return &exchange.Batch{Raw: twins[key]}
	})
}

// flood has each liar send 1,000 messages a second, from 10 s before cutoff:
// true and damaged batches, questions, bad shares and requests for 100 batches.
func (w *world) flood(liars []*node) {
	const perTick, tick = 20, 20 * time.Millisecond
	rng := rand.New(rand.NewPCG(1, 2))
	junk := func(liar *node) []byte {
		p := Packet{Epoch: 1}
		switch kind := rng.IntN(5); {
		case kind == 0 && liar.lastBatch != nil:
			return liar.lastBatch
		case kind == 1 && liar.lastBatch != nil:
			forged := slices.Clone(liar.lastBatch)
			forged[rng.IntN(len(forged))] ^= 1
			return forged
		case kind == 2:
			p.Message = &Question{Nonce: [16]byte{byte(rng.Uint32())}}
		case kind == 3:
			p.Message = &Share{Root: mesh.Hash{byte(rng.Uint32())}}
		default:
			want := &exchange.Want{Batches: make([]uint, 100)}
			for i := range want.Batches {
				want.Batches[i] = rng.UintN(uint(len(w.nodes) * w.genesis.Schedule.Slots))
			}
			p.Message = want
		}
		return p.Encode()
	}
	for at := w.cutoff(1) - 10*time.Second; at < w.cutoff(1)+10*time.Second; at += tick {
		for _, liar := range liars {
			w.at(at+time.Duration(rng.Int64N(int64(tick))), func() {
				for range perTick {
					if to := w.nodes[rng.IntN(len(w.nodes))]; !to.faulty && len(to.unread[liar.id]) < maxUnread {
						w.arrive(liar, to, junk(liar))
					}
				}
			})
		}
	}
}

// hoard is springOnOne with all the liars' batches of the epoch.
func hoard(w *world, liars, honest []*node) {
	mute(liars)
	w.silence(exchange.KindSealed, KindVote, KindShare, exchange.KindBatch, KindReport)
	w.at(w.cutoff(1)-oneWay-time.Millisecond, func() {
		for _, liar := range liars {
			for slot := range w.lastSlot() + 1 {
				w.inject(liar, honest[0], 1, &exchange.Batch{Raw: w.sign(liar, 1, slot, 0).Bytes()})
			}
		}
	})
}

// forkEverySlot gives every honest auditor its own version of every slot, and
// so makes the largest input set that liars can.
func forkEverySlot(w *world, liars, honest []*node) {
	mute(liars)
	w.silence(exchange.KindSealed, KindVote, KindShare, exchange.KindHeaders, exchange.KindBatch, KindReport)
	w.at(epochLength, func() {
		for _, liar := range liars {
			liar.extraRuns = 8 - w.runs
			for _, n := range honest {
				for slot := range w.lastSlot() + 1 {
					w.inject(liar, n, 1, &exchange.Batch{Raw: w.sign(liar, 1, slot, uint64(n.id)).Bytes()})
				}
			}
		}
	})
}

// heavyForHalf makes round 0 decide the value that is slowest to fetch. The liars
// and f+1 honest auditors have one version of all the liars' batches, and vote for
// it before they can learn that the other f have another. The liars serve nothing.
func heavyForHalf(w *world, liars, honest []*node) {
	others := honest[len(liars)+1:]
	w.edit(liars, func(from, to *node, p Packet) exchange.Message {
		if !slices.Contains(others, to) {
			return p.Message
		}
		if header, ok := ownBatch(from, p); ok {
			return &exchange.Batch{Raw: w.sign(from, p.Epoch, header.Slot, 1).Bytes()}
		}
		if kind := p.Message.Kind(); kind == KindVote || kind == KindReport || kind == KindAnswer || kind == KindQuestion {
			return p.Message
		}
		return nil
	})
	w.edit(liars, func(_, _ *node, p Packet) exchange.Message {
		if p.Message.Kind() == KindShare {
			return nil
		}
		return p.Message
	})
}

// blast has each liar send valid repeats to every honest auditor from 10 s
// before cutoff, as fast as the transport's limit on reading lets them through.
func blast(w *world, liars, honest []*node) {
	const tick, perTick = 100 * time.Millisecond, 4
	for at := w.cutoff(1) - 10*time.Second; at < w.cutoff(1)+10*time.Second; at += tick {
		for i, liar := range liars {
			w.at(at+tick*time.Duration(i)/time.Duration(len(liars)), func() {
				for _, n := range honest {
					for range perTick {
						w.arrive(liar, n, liar.lastBatch)
					}
				}
			})
		}
	}
}

func TestCombinedAttacksDelayLittle(t *testing.T) {
	for name, a := range map[string]attack{
		"fork, withhold and flood": forkWithholdAndFlood,
		"stall, phantom and late":  stallSealPhantomsAndReportLate,
		"bad day":                  badDay,
		"hoard":                    hoard,
		"heavy for half":           heavyForHalf,
		"fork every slot":          forkEverySlot,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 13, 3).startAll()
			w.mount(abstaining(a))
			w.expectFinal(1, w.cutoff(1)+3*time.Second)
		})
	}
}

// A slow auditor's echoes are late, so no listing has a quorum of them. The liars'
// seals, which differ in what they name and in whom they reach, must still stay out.
func TestOffersAgreeWhenNoTwoSealsDoAndAnAuditorIsSlow(t *testing.T) {
	w := newWorld(t, 31, 10).startAll()
	honest := w.mount(abstaining(func(w *world, liars, _ []*node) {
		w.equivocate(liars)
		w.proveForksMidway(liars)
	}))
	w.edit(w.nodes[:10], func(from, to *node, p Packet) exchange.Message {
		if p.Message.Kind() == exchange.KindSealed && (from.id+to.id)%3 != 0 {
			return nil
		}
		return p.Message
	})
	slow := honest[0]
	w.at(w.cutoff(1), func() { slow.backlog = 2 * time.Second })
	w.expectFinal(1, w.cutoff(1)+12*time.Second)
	seen := map[EventKind]map[mesh.Hash]bool{Sealed: {}, Offered: {}}
	for _, n := range honest[1:] {
		for _, e := range n.events {
			if hashes := seen[e.Kind]; hashes != nil && e.Epoch == 1 {
				hashes[e.Hash] = true
			}
		}
	}
	if len(seen[Sealed]) < len(honest)*2/3 || len(seen[Offered]) != 1 {
		t.Fatalf("%d different seals gave %d different offers", len(seen[Sealed]), len(seen[Offered]))
	}
}

// Forkers' seals complete a quorum at once, and each auditor gets other ones.
func TestOffersAgreeWhenTheLastHonestSealIsASecondLate(t *testing.T) {
	w := newWorld(t, 31, 10).startAll()
	honest := w.mount(abstaining(func(w *world, liars, _ []*node) {
		w.equivocate(liars)
		w.proveForksMidway(liars)
	}))
	w.edit(w.nodes[:10], func(from, to *node, p Packet) exchange.Message {
		if p.Message.Kind() == exchange.KindSealed && (from.id+to.id)%10 == 0 {
			return nil
		}
		return p.Message
	})
	w.at(w.cutoff(1)-oneWay, func() { honest[0].skew = -time.Second })
	w.expectFinal(1, w.cutoff(1)+5*time.Second)
	offers := map[mesh.Hash]bool{}
	for _, n := range honest {
		for _, e := range n.events {
			if e.Kind == Offered && e.Epoch == 1 {
				offers[e.Hash] = true
			}
		}
	}
	if len(offers) != 1 {
		t.Fatalf("honest auditors made %d different offers", len(offers))
	}
}

func TestSealsThatForksHaveMadeDifferWaitForNoBatch(t *testing.T) {
	w := newWorld(t, 31, 10)
	w.makeUneven()
	honest := w.startAll().mount(func(w *world, liars, honest []*node) {
		hoarder, forkers := liars[0], liars[1:]
		w.equivocate(forkers)
		w.proveForksMidway(forkers)
		w.at(epochLength, func() { hoarder.mute = true })
		w.at(w.cutoff(1)-2*oneWay, func() {
			report := hoarder.m.report(true)
			all := bitset.New(uint(31 * 10)).SetAll()
			report.Open[0].Held = exchange.NewInventory(all, 31, 10)
			for _, n := range honest {
				w.inject(hoarder, n, 0, report)
			}
		})
	})
	w.expectFinal(1, w.cutoff(1)+5*time.Second)
	for _, n := range honest {
		if late := n.stepAt[Sealed] - w.cutoff(1); late > 3*oneWay {
			t.Fatalf("auditor %d sealed %v after cutoff", n.id, late)
		}
	}
}

func TestEachProofIsFetchedFromAFewSigners(t *testing.T) {
	w := newWorld(t, 31, 10).startAll()
	honest := w.mount(forkAtCutoff)
	outlines := map[*node]int{} // they travel as listings
	w.edit(w.nodes, func(_, to *node, p Packet) exchange.Message {
		if _, ok := p.Message.(*exchange.Outline); ok {
			outlines[to] += len(p.Encode())
		}
		return p.Message
	})
	w.expectFinal(1, w.cutoff(1)+2*time.Second)
	const forkers, proofBytes, entryBytes = 10, 400, 34
	for _, n := range honest {
		if got := n.received[exchange.KindHeaders]; got > 4*forkers*proofBytes {
			t.Fatalf("auditor %d received %d bytes of proofs", n.id, got)
		}
		// Only the last slot differs, so only it is spelled out.
		if got := n.received[exchange.KindListing] - outlines[n]; got > len(honest)*(100+forkers*entryBytes) {
			t.Fatalf("auditor %d received %d bytes of listings", n.id, got)
		}
	}
}

func TestLiarsCannotFillAnEpochBeforeItsTime(t *testing.T) {
	w := newWorld(t, 4, 10).startAll()
	victim, liar := w.nodes[0], w.nodes[1]
	liar.faulty, liar.mute = true, true
	w.runUntil(epochLength)
	for slot := range w.lastSlot() + 1 {
		w.inject(liar, victim, 2, &exchange.Batch{Raw: w.sign(liar, 2, slot, 0).Bytes()})
	}
	w.runUntil(w.now + 2*oneWay)
	if b := victim.m.open[1].pool.Latest(1); b == nil || b.Slot != 1 {
		t.Fatalf("at the start of the epoch, the last batch taken is %+v", b)
	}
}

func TestAFlooderIsLeftUnread(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	w.runUntil(time.Second)
	victim, flooder := w.nodes[0], w.nodes[1].id
	forged := w.sign(w.nodes[2], 1, 0, 0).Bytes()
	forged[len(forged)-1]++
	read := func(start time.Duration, msg exchange.Message) (count, bytes int) {
		data, now := Packet{1, msg}.Encode(), w.clock(victim)
		for now.Mono = start; now.Mono < start+time.Minute && count < 1e6; count++ {
			effects, _ := victim.m.Receive(now, flooder, data)
			now.Mono += effects.Rest
		}
		return count, count * len(data)
	}
	// In a minute it gets its share, what it has saved up, and one message more.
	junk := &exchange.Batch{Raw: forged}
	if count, _ := read(time.Hour, junk); count > 5 {
		t.Errorf("%d invalid messages were read in a minute", count)
	}
	repeat := &exchange.Listing{Explicit: make([]exchange.Version, 1000)}
	if _, bytes := read(2*time.Hour, repeat); bytes > chatterRate/4*106 || bytes < chatterRate/4*100 {
		t.Errorf("%d bytes that nobody asked for were read in a minute", bytes)
	}
}

func TestConnectionsComeOutOfTheSameBudget(t *testing.T) {
	w := newWorld(t, 300, 1)
	victim, flooder := w.nodes[0], w.nodes[1].id
	w.start(victim)
	const handshake, share = 8 << 10, seatRate * 300
	now, count := w.clock(victim), 0
	for ; now.Mono < time.Minute && count < 1e6; count++ {
		victim.m.PeerUp(now, flooder)
		now.Mono += victim.m.Charge(now, flooder, handshake)
		victim.m.PeerDown(now, flooder)
	}
	if bytes := count * handshake; bytes > 108*share || bytes < 100*share {
		t.Errorf("%d connections in a minute", count)
	}
}

func TestLateAnswersCostAnHonestPeerNothing(t *testing.T) {
	w := newWorld(t, 4, 1).startAll()
	asker, server, sought := w.nodes[0], w.nodes[1].id, mesh.Hash{1}
	w.runUntil(time.Second)
	asker.m.open[0].pool.Seek(w.now, sought, int(server))
	w.expectFinal(1, w.cutoff(1)+time.Second)
	answer := Packet{1, &exchange.Proposal{Value: sought}}.Encode()
	balance := func() time.Duration { return asker.m.budgets[server].Balance(w.clock(asker).Mono) }
	for _, free := range []bool{true, false} {
		before := balance()
		if _, err := asker.m.Receive(w.clock(asker), server, answer); err != nil || (balance() == before) != free {
			t.Fatalf("error %v; want free to be %v", err, free)
		}
	}
}

// A request is repeated until its answer arrives, and a slow peer answers each one.
func TestAnswersToRepeatedRequestsCostAnHonestPeerNothing(t *testing.T) {
	w := newWorld(t, 300, 1)
	asker, server := w.nodes[0], w.nodes[1]
	w.start(asker)
	w.start(server)
	bloat(w, []*node{server}, nil)
	large := w.sign(server, 1, 0, 0)
	pool, proposal := asker.m.open[0].pool, &exchange.Proposal{Value: mesh.Hash{1}}
	for seat := range w.nodes {
		proposal.Seals = append(proposal.Seals, exchange.Seal{Seat: seat})
	}
	pool.Seal(0, mesh.CatalogRef{})
	server.m.open[0].pool.Publish(0, large, false)
	progress := server.m.open[0].pool.Progress()
	pool.HearProgress(0, int(server.id), &progress)

	answers := []exchange.Message{&exchange.Batch{Raw: large.Bytes()}} // its push
	for now := time.Duration(0); now < 20*time.Second; now += exchange.Patience {
		pool.Seek(now, proposal.Value, int(server.id))
		pool.Tick(now)
		for _, s := range pool.Drain().Send {
			if want, ok := s.Message.(*exchange.Want); ok && want.Proposals != nil {
				answers = append(answers, proposal)
			} else if ok {
				answers = append(answers, &exchange.Batch{Raw: large.Bytes()})
			}
		}
	}
	if len(answers) <= 30 {
		t.Fatalf("only %d requests were made", len(answers)-1)
	}
	free := func(answer exchange.Message) bool { return asker.m.awaited(server.id, Packet{1, answer}) }
	for i, answer := range answers {
		if !free(answer) {
			t.Fatalf("answer %d, a %T, was charged for", i, answer)
		}
	}
	if free(proposal) || free(&exchange.Batch{Raw: large.Bytes()}) {
		t.Error("there were more free answers than requests")
	}
}

func TestBloatedBatchesAreJustWithinTheLimit(t *testing.T) {
	w := newWorld(t, 300, 1)
	w.start(w.nodes[0])
	bloat(w, w.nodes[:1], nil)
	if size, limit := len(w.sign(w.nodes[0], 1, 0, 0).Bytes()), batch.Limit(w.genesis.Charter); size > limit || size < limit*97/100 {
		t.Fatalf("%d bytes, and the limit is %d", size, limit)
	}
}
