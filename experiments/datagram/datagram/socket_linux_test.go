package datagram

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// A reader's firewall lets in only an answer from the address that was asked.
func TestAServerOnEveryAddressAnswersFromTheOneThatWasAsked(t *testing.T) {
	for _, listen := range []string{":0", "127.0.0.9:0"} {
		port := serve(t, newShelf(), listen, nil).Port()
		conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.9"), port)))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_ = conn.SetDeadline(time.Now().Add(time.Minute))
		_, _ = conn.Write(new(request).append(nil))
		if n, err := conn.Read(make([]byte, wide)); n != answerHead {
			t.Errorf("listening on %q gave %d bytes: %v", listen, n, err)
		}
	}
}
