package rig

import (
	"context"
	"encoding/hex"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/auditmesh/auditmesh/history/record"
)

// The layout of the datagrams in docs/reference/provider-protocol.md.
const (
	tagAt, tagEnd   = 1, 9
	itemAt, itemEnd = 19, 51

	piece       = 0x80
	missing     = 0x83
	unavailable = 0x84

	largestDatagram = 1 << 16
)

// relay passes one reader's datagrams to one daemon and back, and counts each read once, however often it is sent.
type relay struct {
	*farm
	provider, from int
	daemon         *net.UDPConn

	mu    sync.Mutex
	reads map[string]*relayed // by tag
}

// relayed is the state of one read.
type relayed struct {
	item                    string
	began                   time.Time
	dropped, lost, answered bool
}

// runRelay is runProxy for datagrams.
func (f *farm) runRelay(ctx context.Context, id int) error {
	front, err := net.ListenUDP("udp4", &net.UDPAddr{Port: providerPort + id})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { front.Close() })
	relays := map[netip.AddrPort]*relay{}
	for request := make([]byte, largestDatagram); ; {
		n, reader, err := front.ReadFromUDPAddrPort(request)
		if err != nil {
			return err
		}
		if relays[reader] == nil {
			daemon, err := net.DialUDP("udp4", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: daemonPort + id})
			if err != nil {
				return err
			}
			context.AfterFunc(ctx, func() { daemon.Close() })
			relays[reader] = &relay{farm: f, provider: id, from: f.machineAt(reader.Addr().String()), daemon: daemon, reads: map[string]*relayed{}}
			go relays[reader].answer(ctx, front, reader)
		}
		if n >= itemEnd {
			relays[reader].ask(request[:n])
		}
	}
}

func (r *relay) ask(request []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	tag, item := string(request[tagAt:tagEnd]), hex.EncodeToString(request[itemAt:itemEnd])
	read := r.reads[tag]
	if read == nil || read.item != item || time.Since(read.began) > r.Epoch {
		read = &relayed{item: item, began: time.Now(), dropped: r.drops(r.provider, true), lost: r.loses(r.provider, item)}
		r.reads[tag] = read
	}
	if read.lost {
		request[itemAt] ^= 1 // so that the daemon lacks it
	}
	if !read.dropped {
		_, _ = r.daemon.Write(request) // the reader sends it again
	}
}

// answer counts a read by its first answer. A datagram that goes unanswered is no refusal, since the reader then asks the ordinary way.
func (r *relay) answer(ctx context.Context, front *net.UDPConn, reader netip.AddrPort) {
	for answer := make([]byte, largestDatagram); ctx.Err() == nil; {
		n, err := r.daemon.Read(answer)
		if err != nil || n < tagEnd {
			continue
		}
		r.mu.Lock()
		if read, kind := r.reads[string(answer[tagAt:tagEnd])], answer[0]; read != nil && !read.answered && (kind == piece || kind == missing || kind == unavailable) {
			read.answered = true
			r.count(r.provider, r.from, func(a *record.Answers) {
				if r.noteSmall(a); kind == piece {
					a.Datagrams++
				}
				r.note(a, read.item, read.began, kind == piece, kind == missing)
			})
		}
		r.mu.Unlock()
		_, _ = front.WriteToUDPAddrPort(answer[:n], reader) // a reader that has gone is no fault of the provider
	}
}
