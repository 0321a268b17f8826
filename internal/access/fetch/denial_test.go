package fetch

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// slowForIPv4 is a name server that answers queries for IPv6 at once, with an address if six is set.
// It answers queries for IPv4 a little later, with the code that it is given.
func slowForIPv4(six bool, code func() dnsmessage.RCode) func(context.Context, string, string) (net.Conn, error) {
	return func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			buf := make([]byte, 1500)
			size, err := theirs.Read(buf)
			var m dnsmessage.Message
			if err != nil || m.Unpack(buf[lengthBytes:size]) != nil {
				return
			}
			m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
			if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
				time.Sleep(time.Millisecond)
				if m.RCode = code(); m.RCode == dnsmessage.RCodeSuccess {
					m.Answers = []dnsmessage.Resource{{
						Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{203, 0, 113, 1}},
					}}
				}
			} else if six {
				m.Answers = []dnsmessage.Resource{{
					Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AAAAResource{AAAA: netip.MustParseAddr(someV6).As16()},
				}}
			}
			packed, _ := m.Pack()
			_, _ = theirs.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packed))), packed...))
		}()
		return ours, nil
	}
}

func TestANameIsDeniedOnlyIfItsQueryForIPv4WasAnswered(t *testing.T) {
	const ample = time.Minute
	for _, failure := range []dnsmessage.RCode{dnsmessage.RCodeServerFailure, dnsmessage.RCodeRefused} {
		var code atomic.Uint32
		resolve := nameServers(slowForIPv4(false, func() dnsmessage.RCode { return dnsmessage.RCode(code.Load()) }))
		for _, answer := range []dnsmessage.RCode{failure, dnsmessage.RCodeNameError, dnsmessage.RCodeSuccess} {
			code.Store(uint32(answer))
			_, err := resolve(t.Context(), "provider.test", ample)
			dns, failed := errors.AsType[*net.DNSError](err)
			if failed != (answer != dnsmessage.RCodeSuccess) || failed && dns.IsNotFound != (answer == dnsmessage.RCodeNameError) {
				t.Errorf("%v gave %v", answer, err)
			}
		}
	}
}

// Otherwise the name would be kept as one with no IPv4, for the whole lifetime of its other record.
func TestANameHasOnlyIPv6OnlyIfItsQueryForIPv4WasAnswered(t *testing.T) {
	for answer, addresses := range map[dnsmessage.RCode]int{dnsmessage.RCodeServerFailure: 0, dnsmessage.RCodeNameError: 1, dnsmessage.RCodeSuccess: 2} {
		found, err := nameServers(slowForIPv4(true, func() dnsmessage.RCode { return answer }))(t.Context(), "provider.test", time.Minute)
		if len(found.addrs) != addresses || (err == nil) != (addresses > 0) {
			t.Errorf("%v gave %v, %v", answer, found.addrs, err)
		}
	}
}

// The first server fails every query, and that must not keep the second from denying a name.
func TestADenialByALaterServerIsFinal(t *testing.T) {
	var queries atomic.Int32
	resolve := nameServers(slowForIPv4(false, func() dnsmessage.RCode {
		if queries.Add(1) == 1 {
			return dnsmessage.RCodeServerFailure
		}
		return dnsmessage.RCodeNameError
	}))
	_, err := resolve(t.Context(), "provider.test", time.Minute)
	if queries.Load() == 1 {
		t.Skip("this machine's resolver makes only one try")
	}
	if dns, ok := errors.AsType[*net.DNSError](err); !ok || !dns.IsNotFound {
		t.Errorf("got %v", err)
	}
}
