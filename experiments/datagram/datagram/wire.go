// Package datagram reads one proved chunk from a daemon over UDP: one packet
// out, and one or two back. docs/reference/provider-protocol.md has the format.
//
// It keeps what a connection gives a challenge. A lost packet is sent again, but
// a request that reached the daemon gets no second chance. Only the daemon that
// was asked can answer, and it answers only an address that has shown itself real.
package datagram

import (
	"encoding/binary"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// A datagram's first byte. No answer reads as a request, so two daemons cannot
// be set to answer each other.
const (
	kindRequest     = 0x01
	kindPiece       = 0x80 // all of the proof, or one of its two pieces
	kindCookie      = 0x81 // ask again with this cookie
	kindWorking     = 0x82 // the request has arrived before, and waits for the disk
	kindMissing     = 0x83 // the item is absent or damaged
	kindUnavailable = 0x84 // the store failed, which says nothing of the item
)

const (
	answerHead  = 1 + 8 + 8
	pieceHead   = answerHead + 2
	requestHead = answerHead + 2 + len(mesh.ItemID{}) + 8

	// Narrow is the longest datagram that fits the 1,280 bytes that every IPv6
	// path carries.
	Narrow = 1280 - 40 - 8
	// wide holds any proof whole.
	wide = pieceHead + content.MaxChunkProof
	// firstPiece is the length of the first piece of a proof that is sent in two.
	firstPiece = Narrow - pieceHead

	_ = uint(2*firstPiece - content.MaxChunkProof) // two pieces are always enough
)

// request asks for the proof of one chunk.
type request struct {
	// tag cannot be guessed. It names the read, and shows that an answer is from its recipient.
	tag uint64
	// cookie is the daemon's last, and shows that the sender can hear at its address.
	cookie uint64
	// room is the longest datagram that the reader wants. Under Narrow counts as Narrow.
	room  uint16
	item  mesh.ItemID
	chunk uint64
	base  []byte // the path of the provider's URL, with no final slash
}

func appendHead(b []byte, kind byte, tag, cookie uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(b, kind), tag), cookie)
}

func (r *request) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(appendHead(b, kindRequest, r.tag, r.cookie), r.room)
	b = binary.BigEndian.AppendUint64(append(b, r.item[:]...), r.chunk)
	return append(b, r.base...)
}

// parseRequest decodes a request, whose base is then a part of b.
func parseRequest(b []byte) (r request, ok bool) {
	if len(b) < requestHead || b[0] != kindRequest {
		return r, false
	}
	return request{
		tag: binary.BigEndian.Uint64(b[1:]), cookie: binary.BigEndian.Uint64(b[9:]), room: binary.BigEndian.Uint16(b[answerHead:]),
		item: mesh.ItemID(b[answerHead+2:]), chunk: binary.BigEndian.Uint64(b[requestHead-8:]), base: b[requestHead:],
	}, true
}

// answer is one datagram from a daemon.
type answer struct {
	kind        byte
	tag, cookie uint64
	offset      int // of piece in the proof
	piece       []byte
}

func (a *answer) append(b []byte) []byte {
	if b = appendHead(b, a.kind, a.tag, a.cookie); a.kind == kindPiece {
		b = append(binary.BigEndian.AppendUint16(b, uint16(a.offset)), a.piece...)
	}
	return b
}

// parseAnswer decodes an answer, whose piece is then a part of b.
func parseAnswer(b []byte) (a answer, ok bool) {
	if len(b) < answerHead {
		return a, false
	}
	a = answer{kind: b[0], tag: binary.BigEndian.Uint64(b[1:]), cookie: binary.BigEndian.Uint64(b[9:])}
	if a.kind == kindPiece && len(b) >= pieceHead {
		a.offset, a.piece = int(binary.BigEndian.Uint16(b[answerHead:])), b[pieceHead:]
		return a, true
	}
	return a, a.kind > kindPiece && a.kind <= kindUnavailable && len(b) == answerHead
}
