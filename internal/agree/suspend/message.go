package suspend

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// A Message is a *Report, *Share, *Certificate, *Request or *Whole. None has a
// signature of its own: the connection shows who sent it, and none is passed on.
type Message interface{ write(*wire.Writer) }

const (
	kindReport = iota + 1
	kindShare
	kindCertificate
	kindRequest
	kindWhole
	kindPacked // any of the others, compressed
)

// maxClock keeps a peer's clock within the range of time.UnixMilli.
const maxClock = 1 << 48

// A Report tells every peer of an auditor's opinions.
type Report struct {
	// Full says that Remarks has all opinions, and that report Seq+1 comes next.
	// Otherwise it has those that changed after report Seq-1.
	Full    bool
	Seq     uint64
	Remarks []Remark // in rising order of provider
	// Warming says that the sender has just started, and may lack findings.
	Warming bool
	Clock   uint64 // in Unix milliseconds
	Newest  bulletin.Serial
	// Proposal, if not nil, asks for signatures on the list of the sender's choices.
	Proposal *bulletin.Header
}

// A Remark is the sender's opinion of one provider.
type Remark struct {
	Provider mesh.ProviderID
	Opinion  Opinion
}

// A Share is one auditor's signature on a proposal, sent to the proposer.
type Share struct {
	Digest    mesh.Hash
	Signature keys.BLSSignature
}

// A Certificate is a quorum's signature on a proposal, sent by the proposer.
type Certificate struct{ Head bulletin.Head }

// A Request asks for the newest bulletin, or else for a full report.
type Request struct{ Bulletin bool }

// A Whole is the encoded bulletin that was asked for.
type Whole struct{ Encoded []byte }

// Encode returns a message's bytes.
func Encode(msg Message) []byte {
	var w wire.Writer
	msg.write(&w)
	return pack(w.Buf)
}

func (m *Report) write(w *wire.Writer) {
	w.Uint(kindReport)
	w.Bool(m.Full)
	w.Uint(m.Seq)
	w.Bool(m.Warming)
	w.Uint(m.Clock)
	w.Uint(uint64(m.Newest.Epoch))
	w.Uint(m.Newest.Millis)
	wire.WriteOptional(w, m.Proposal, (*bulletin.Header).Write)
	var next uint64
	wire.WriteList(w, m.Remarks, func(r Remark, w *wire.Writer) {
		w.Uint(uint64(r.Provider) - next)
		w.Fixed([]byte{byte(r.Opinion)})
		next = uint64(r.Provider) + 1
	})
}

func readReport(r *wire.Reader) *Report {
	m := &Report{Full: r.Bool(), Seq: r.Uint(), Warming: r.Bool(), Clock: r.UintUpTo(maxClock)}
	m.Newest = bulletin.Serial{Epoch: mesh.Epoch(r.Uint()), Millis: r.Uint()}
	m.Proposal = wire.ReadOptional(r, bulletin.ReadHeader)
	var next uint64
	count := r.Count(bulletin.MaxEntries)
	m.Remarks = slices.Grow(m.Remarks, count)
	for ; count > 0 && r.Err() == nil; count-- {
		id := next + uint64(r.Uint32())
		if next = id + 1; uint64(mesh.ProviderID(id)) != id {
			r.Failf("provider %d is out of range", id)
		}
		var opinion [1]byte
		r.Fixed(opinion[:])
		m.Remarks = append(m.Remarks, Remark{mesh.ProviderID(id), Opinion(opinion[0])})
	}
	return m
}

func (m *Share) write(w *wire.Writer) {
	w.Uint(kindShare)
	w.Fixed(m.Digest[:])
	w.Fixed(m.Signature[:])
}

func (m *Certificate) write(w *wire.Writer) {
	w.Uint(kindCertificate)
	m.Head.Write(w)
}

func (m *Request) write(w *wire.Writer) {
	w.Uint(kindRequest)
	w.Bool(m.Bulletin)
}

func (m *Whole) write(w *wire.Writer) {
	w.Uint(kindWhole)
	w.Bytes(m.Encoded)
}

// Decode is the inverse of Encode.
func Decode(data []byte) (Message, error) {
	msg, _, err := decode(data)
	return msg, err
}

// decode also returns the larger of the message's sizes with and without compression.
func decode(data []byte) (msg Message, size int, err error) {
	plain, err := unpack(data)
	size = max(len(data), len(plain))
	if err != nil {
		return nil, size, err
	}
	r := wire.NewReader("message", plain)
	switch kind := r.Uint(); kind {
	case kindReport:
		msg = readReport(r)
	case kindShare:
		share := new(Share)
		r.Fixed(share.Digest[:])
		r.Fixed(share.Signature[:])
		msg = share
	case kindCertificate:
		msg = &Certificate{bulletin.ReadHead(r)}
	case kindRequest:
		msg = &Request{r.Bool()}
	case kindWhole:
		msg = &Whole{r.Bytes(bulletin.MaxBytes)}
	default:
		r.Failf("its kind %d is unknown", kind)
	}
	if err := r.Close(); err != nil {
		return nil, size, err
	}
	return msg, size, nil
}
