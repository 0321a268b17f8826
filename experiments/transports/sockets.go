//go:build linux

package main

import (
	"bytes"
	"io"
	"net/netip"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/format/content"
)

// sockets makes HTTP reads with the waste taken out: no goroutine, timer or
// general parser, and one look at all sockets a tick. It keeps a connection to
// each of the first providers that it meets, since with every provider asked in
// turn, evicting would only lose more.
type sockets struct {
	to       unix.SockaddrInet4
	epoll    int
	events   []unix.EpollEvent
	reads    map[int]*socketRead // by descriptor
	idle     map[int]int         // descriptors, by provider
	mostIdle int
	buf      []byte
}

type socketRead struct {
	*challenge
	asked bool
	got   []byte
}

func newSockets(at netip.AddrPort, mostIdle int) *sockets {
	epoll, err := unix.EpollCreate1(0)
	check(err)
	return &sockets{
		to: unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}, epoll: epoll, events: make([]unix.EpollEvent, 1<<14),
		reads: map[int]*socketRead{}, idle: map[int]int{}, mostIdle: mostIdle, buf: make([]byte, 8<<10),
	}
}

func (s *sockets) begin(c *challenge) {
	if fd := s.idle[c.provider]; fd != 0 && s.reads[fd] == nil {
		s.reads[fd] = &socketRead{challenge: c}
		s.ask(fd)
		return
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	check(err)
	check(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
	_ = unix.Connect(fd, &s.to) // under way; a failure shows as silence
	check(unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET, Fd: int32(fd)}))
	s.reads[fd] = &socketRead{challenge: c}
}

func (s *sockets) ask(fd int) {
	r := s.reads[fd]
	request := strconv.AppendInt(append(s.buf[:0], "GET /"...), int64(r.provider), 10)
	request = append(content.AppendRead(request, r.item, r.span()), " HTTP/1.1\r\nHost: provider\r\n\r\n"...)
	_, _ = unix.Write(fd, request)
	r.asked = true
}

func (s *sockets) poll(done func(*challenge, bool)) {
	n, _ := unix.EpollWait(s.epoll, s.events, 0)
	for _, event := range s.events[:max(n, 0)] {
		fd := int(event.Fd)
		r := s.reads[fd]
		if r == nil {
			continue
		} else if !r.asked {
			s.ask(fd)
			continue
		}
		n, _ := unix.Read(fd, s.buf)
		got := s.buf[:max(n, 0)]
		if r.got != nil {
			got = append(r.got, got...)
		}
		if _, body, _ := bytes.Cut(got, []byte("\r\n\r\n")); uint64(len(body)) < content.SliceSize(r.size, r.span()) {
			r.got = bytes.Clone(got)
		} else {
			s.end(fd, content.ReadSlice(io.Discard, bytes.NewReader(body), r.item, r.size, r.span()) == nil, done)
		}
	}
	tooOld := time.Now().Add(-patience)
	for fd, r := range s.reads {
		if r.began.Before(tooOld) {
			s.end(fd, false, done)
		}
	}
}

func (s *sockets) end(fd int, passed bool, done func(*challenge, bool)) {
	c := s.reads[fd].challenge
	delete(s.reads, fd)
	if done(c, passed); passed && s.idle[c.provider] == 0 && len(s.idle) < s.mostIdle {
		s.idle[c.provider] = fd
	}
	if s.idle[c.provider] == fd {
		if passed {
			return
		}
		delete(s.idle, c.provider)
	}
	check(unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}))
	check(unix.Close(fd))
}
