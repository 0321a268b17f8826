//go:build e2e && linux

package bench

import (
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/exchange/peer"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// These are the link's constants with 300 auditors and 5 s to answer.
const (
	linkAuditors = 300
	beat         = 2500 * time.Millisecond
	tolerance    = time.Second
	probeGap     = 100 * time.Millisecond

	packetHeaders = 52 // IPv4, and TCP with timestamps
)

// TestPings shows what pings cost one auditor of 300. Its peers are in another
// process. Each pings at a moment of its own, and takes 10 to 250 ms to answer.
func TestPings(t *testing.T) {
	if isHelper() {
		playPeers(t)
		return
	}
	var members []peer.Member
	toPeers := json.NewEncoder(startHelper(t, &members))
	network, self := startPeer(t, 0, 0)
	network.SetMembers(append(members, self))
	must(0, toPeers.Encode(self))

	roster, round := make(mesh.Roster, linkAuditors), uint64(0)
	for id := range roster {
		roster[id].ID = mesh.AuditorID(id)
	}
	allAnswer := func() bool {
		round++
		network.Ping(round)
		time.Sleep(beat)
		return network.Answers(round, tolerance, roster) == len(members)
	}
	d := newDesk(t)
	d.await("the peers", allAnswer)
	allAnswer()

	rounds := sized(4, 24)
	period := time.Duration(rounds) * beat
	packets, bytes, before := packetsSent(), network.Stats().BytesSent, ownUsage()
	for range rounds {
		d.expect(allAnswer(), "a peer did not answer round %d", round)
	}
	used := ownUsage().since(before)
	packets, bytes = packetsSent()-packets, network.Stats().BytesSent-bytes
	row("pings", "%.2f%% of a core, %.0f wakes a second; sent %.0f packets a second, %.0f MB an hour", 100*used.cpu.Seconds()/period.Seconds(),
		float64(used.wakes)/period.Seconds(), float64(packets)/period.Seconds(), float64(bytes+packets*packetHeaders)/1e6/period.Hours())
}

// TestProbes shows what it costs an auditor to make ten probes a second, and to answer as many.
func TestProbes(t *testing.T) {
	_, self := startPeer(t, 0, 0)
	var other string
	if isHelper() {
		must(0, json.NewEncoder(os.Stdout).Encode(self.Addr))
		must(0, json.NewDecoder(os.Stdin).Decode(&other))
		time.Sleep(probeGap / 2)
	} else {
		must(0, json.NewEncoder(startHelper(t, &other)).Encode(self.Addr))
	}
	fetcher, probes := fetch.New(fetch.Config{Allow: fetch.Loopback}), sized(50, 600)
	period, before := time.Duration(probes)*probeGap, ownUsage()
	for range probes {
		must(0, peer.Probe(must(fetcher.Probe(t.Context(), other, tolerance)), tolerance))
		time.Sleep(probeGap)
	}
	if used := ownUsage().since(before); isHelper() {
		awaitParent()
	} else {
		row("probes", "%.2f%% of a core, %.0f wakes a second", 100*used.cpu.Seconds()/period.Seconds(), float64(used.wakes)/period.Seconds())
	}
}

func playPeers(t *testing.T) {
	networks, members := make([]*peer.Network, linkAuditors-1), make([]peer.Member, linkAuditors-1)
	for i := range networks {
		networks[i], members[i] = startPeer(t, mesh.AuditorID(i+1), 10*time.Millisecond+rand.N(240*time.Millisecond))
	}
	var auditor peer.Member
	must(0, json.NewEncoder(os.Stdout).Encode(members))
	must(0, json.NewDecoder(os.Stdin).Decode(&auditor))
	for i, network := range networks {
		network.SetMembers([]peer.Member{members[i], auditor})
		go func() {
			time.Sleep(rand.N(beat))
			for round := uint64(1); ; round++ {
				network.Ping(round)
				time.Sleep(beat)
			}
		}()
	}
	awaitParent()
}

// startPeer starts a network whose writes each wait for the given delay.
func startPeer(t *testing.T, id mesh.AuditorID, delay time.Duration) (*peer.Network, peer.Member) {
	secret, dial := keys.Generate(), peer.Dialer(fetch.Loopback)
	config := peer.Config{
		Secrets: []*keys.Secret{secret}, Listener: must(peer.Listen(t.Context(), "127.0.0.1:0")), Dial: dial,
		MaxMessage: 1 << 20, Heartbeat: beat, Log: slog.New(slog.DiscardHandler),
	}
	if delay > 0 {
		config.Listener = distantListener{config.Listener, delay}
		config.Dial = func(ctx context.Context, to mesh.AuditorID, addr string) (net.Conn, error) {
			conn, err := dial(ctx, to, addr)
			return distantConn{conn, delay}, err
		}
	}
	network := must(peer.Start(config))
	t.Cleanup(network.Close)
	return network, peer.Member{ID: id, Key: secret.Public().Sign, Addr: config.Listener.Addr().String()}
}

type distantListener struct {
	net.Listener
	delay time.Duration
}

func (l distantListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return distantConn{conn, l.delay}, err
}

type distantConn struct {
	net.Conn
	delay time.Duration
}

func (c distantConn) Write(p []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Write(p)
}

// packetsSent adds up those of this process's open TCP connections.
func packetsSent() (packets uint64) {
	for _, fd := range must(must(procfs.Self()).FileDescriptors()) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			packets += uint64(info.Segs_out)
		}
	}
	return packets
}
