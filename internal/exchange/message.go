package exchange

import (
	"bytes"

	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Kind tags a message on the wire. Kinds from 16 up are left to the caller.
type Kind uint8

// The kinds of this package's messages.
const (
	KindBatch Kind = iota + 1
	KindSpare
	KindAck
	KindWant
	KindHeaders
	KindSealed
	KindQuery
	KindListing
	KindProposal
	KindEcho
)

// Message is something sent to a peer, or saved for the next start. The caller
// frames it with a format version, its kind and its epoch.
type Message interface {
	Kind() Kind
	Write(w *wire.Writer)
}

// Read decodes a message of the given kind.
func Read(kind Kind, r *wire.Reader) Message {
	switch kind {
	case KindBatch:
		return &Batch{r.Bytes(batch.MaxBytes)}
	case KindSpare:
		return &Spare{r.Bytes(batch.MaxBytes)}
	case KindAck:
		a := &Ack{Slot: mesh.Slot(r.UintUpTo(mesh.MaxSlots - 1))}
		r.Fixed(a.Signature[:])
		return a
	case KindWant:
		return readWant(r)
	case KindHeaders:
		return &Headers{wire.ReadList(r, 2*maxWanted, batch.ReadSigned)}
	case KindSealed:
		return &Sealed{ReadSeal(r), ReadInventory(r)}
	case KindQuery:
		return &Query{readHash(r), r.Bytes((mesh.MaxAuditors + mesh.MaxSlots) * printSize)}
	case KindListing:
		return readListing(r)
	case KindProposal:
		return readProposal(r)
	case KindEcho:
		return readEcho(r)
	}
	r.Failf("unknown message kind %d", kind)
	return nil
}

// Batch carries a batch: pushed by its author, or wanted from any holder.
type Batch struct{ Raw []byte }

// Kind implements Message.
func (*Batch) Kind() Kind { return KindBatch }

// Write implements Message.
func (m *Batch) Write(w *wire.Writer) { w.Bytes(m.Raw) }

// Spare carries a batch that was wanted by its ID, because a proposal names it
// while the receiver knows its author to have forked.
type Spare struct{ Raw []byte }

// Kind implements Message.
func (*Spare) Kind() Kind { return KindSpare }

// Write implements Message.
func (m *Spare) Write(w *wire.Writer) { w.Bytes(m.Raw) }

// Ack tells an author that its batch for a slot is on the sender's disk.
type Ack struct {
	Slot      mesh.Slot
	Signature keys.Signature // on AckDigest
}

// Kind implements Message.
func (*Ack) Kind() Kind { return KindAck }

// Write implements Message.
func (m *Ack) Write(w *wire.Writer) {
	w.Uint(uint64(m.Slot))
	w.Fixed(m.Signature[:])
}

// Version names one signed version of a position.
type Version struct {
	Position uint
	ID       mesh.Hash
}

// maxWanted bounds each list in a Want.
const maxWanted = 128

// Want asks a peer for things that it claims to hold.
type Want struct {
	Batches   []uint      // positions
	Headers   []uint      // positions, as evidence of a fork
	Acks      []uint      // positions of the sender's own batches
	Spares    []Version   // for a proposal
	Proposals []mesh.Hash // by value
}

// Kind implements Message.
func (*Want) Kind() Kind { return KindWant }

// Write implements Message.
func (m *Want) Write(w *wire.Writer) {
	for _, positions := range [][]uint{m.Batches, m.Headers, m.Acks} {
		w.Count(len(positions))
		for _, pos := range positions {
			w.Uint(uint64(pos))
		}
	}
	writeVersions(w, m.Spares)
	w.Count(len(m.Proposals))
	for _, value := range m.Proposals {
		w.Fixed(value[:])
	}
}

func readWant(r *wire.Reader) *Want {
	return &Want{
		Batches:   wire.ReadList(r, maxWanted, readPosition),
		Headers:   wire.ReadList(r, maxWanted, readPosition),
		Acks:      wire.ReadList(r, mesh.MaxSlots, readPosition),
		Spares:    wire.ReadList(r, maxWanted, readVersion),
		Proposals: wire.ReadList(r, maxWanted, readHash),
	}
}

// Headers carries signed headers. One that differs from the receiver's batch,
// or from the header before it, proves a fork.
type Headers struct{ Signed []batch.Signed }

// Kind implements Message.
func (*Headers) Kind() Kind { return KindHeaders }

// Write implements Message.
func (m *Headers) Write(w *wire.Writer) {
	w.Count(len(m.Signed))
	for i := range m.Signed {
		m.Signed[i].Write(w)
	}
}

// Sealed announces the sender's seal. It gives only the positions, since the
// receiver almost always has the same batches there and can check the digest.
type Sealed struct {
	Seal      Seal
	Positions Inventory
}

// Kind implements Message.
func (*Sealed) Kind() Kind { return KindSealed }

// Write implements Message.
func (m *Sealed) Write(w *wire.Writer) {
	m.Seal.Write(w)
	m.Positions.Write(w)
}

// Query asks for the listing behind a digest that the sender cannot rebuild.
type Query struct {
	Digest mesh.Hash
	// Prints has a short hash of what the sender holds from each seat, and then for each slot.
	Prints []byte
}

// Kind implements Message.
func (*Query) Kind() Kind { return KindQuery }

// Write implements Message.
func (m *Query) Write(w *wire.Writer) {
	w.Fixed(m.Digest[:])
	w.Bytes(m.Prints)
}

// Listing spells out what a digest stands for, as a difference: positions not
// in Explicit have the receiver's own batch.
type Listing struct {
	Digest    mesh.Hash
	Positions Inventory
	Explicit  []Version // by rising position
}

// Kind implements Message.
func (*Listing) Kind() Kind { return KindListing }

// Write implements Message.
func (m *Listing) Write(w *wire.Writer) {
	w.Fixed(m.Digest[:])
	m.Positions.Write(w)
	writeVersions(w, m.Explicit)
}

// readListing returns a Listing, a Draft or an Outline.
func readListing(r *wire.Reader) Message {
	m := &Listing{readHash(r), ReadInventory(r), wire.ReadList(r, maxPositions, readVersion)}
	if positions, marked := bytes.CutPrefix(m.Positions.data, []byte{draftMark}); marked && len(m.Explicit) == 0 {
		return &Draft{m.Digest, Inventory{positions}}
	}
	if seats, marked := bytes.CutPrefix(m.Positions.data, []byte{outlineMark}); marked && len(m.Explicit) == 0 {
		return &Outline{m.Digest, Inventory{seats}}
	}
	return m
}

// Progress is the part of a heartbeat that tells peers what they can fetch
// from its sender, and what they should send again.
type Progress struct {
	Held   Inventory
	Forked Inventory // seats whose forks the sender can prove
	Seals  Inventory // seats whose seals it has, its own included
}

// Write appends the progress to w.
func (p *Progress) Write(w *wire.Writer) {
	p.Held.Write(w)
	p.Forked.Write(w)
	p.Seals.Write(w)
}

// ReadProgress is the inverse of Progress.Write.
func ReadProgress(r *wire.Reader) Progress {
	return Progress{ReadInventory(r), ReadInventory(r), ReadInventory(r)}
}

func writeVersions(w *wire.Writer, versions []Version) {
	w.Count(len(versions))
	for _, v := range versions {
		w.Uint(uint64(v.Position))
		w.Fixed(v.ID[:])
	}
}

func readVersion(r *wire.Reader) Version { return Version{readPosition(r), readHash(r)} }

func readPosition(r *wire.Reader) uint { return uint(r.UintUpTo(maxPositions - 1)) }

func readSeat(r *wire.Reader) int { return int(r.UintUpTo(mesh.MaxAuditors - 1)) }

func readHash(r *wire.Reader) (h mesh.Hash) {
	r.Fixed(h[:])
	return h
}
