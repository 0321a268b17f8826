// Package tunnel is the protocol between a provider's daemon and a relay. docs/guides/relays.md specifies it.
//
// The daemon dials the relay, proves its key, and keeps the connection open. The relay
// sends each short request in a stream of that connection. For a long transfer it asks the
// daemon to dial a further connection. So a challenge never waits behind a download's
// bytes, and the daemon paces that download on a socket of its own, like a direct one.
package tunnel

import (
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"time"

	"github.com/hashicorp/yamux"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

const (
	// Path is where a daemon opens a tunnel. A connection for one transfer goes to Path/TICKET.
	Path     = "/tunnel"
	protocol = "auditmesh-tunnel/1"

	// setupLimit is the time for a handshake, and for the daemon to dial for a transfer.
	setupLimit = 10 * time.Second
	// The daemon's pings keep its router's NAT entry, and draw a reset soon after
	// the home's address has changed. The relay's only find tunnels that are dead.
	daemonPing, relayPing = 5 * time.Second, 30 * time.Second
	// silenceLimit is how long an end waits for the answer to a ping, or for its bytes to be taken.
	silenceLimit = 10 * time.Second
	maxMessage   = 512
)

// The messages. Each is one line of JSON.
type (
	// greeting is the relay's first message.
	greeting struct {
		Nonce string `json:"nonce"`
	}
	// login is the daemon's reply.
	login struct {
		Key       keys.SignKey   `json:"key"`
		Signature keys.Signature `json:"signature"`
	}
	// decision ends the handshake.
	decision struct {
		Refused string `json:"refused,omitempty"`
	}
	// call begins a stream. With no ticket, an HTTP request follows in the stream.
	call struct {
		From   netip.AddrPort `json:"from"`
		Ticket string         `json:"ticket,omitempty"`
	}
)

// loginDigest includes the relay's address, so that one relay cannot pass a daemon's login on to another.
func loginDigest(relay, nonce string) mesh.Hash {
	address := mesh.Sum("relay address", []byte(relay))
	return mesh.Sum("relay login", address[:], []byte(nonce))
}

func send(w io.Writer, message any) error { return json.NewEncoder(w).Encode(message) }

// receive reads one message, and nothing that follows it.
func receive(r io.Reader, message any) error {
	var line [maxMessage]byte
	for i := range line {
		if _, err := io.ReadFull(r, line[i:i+1]); err != nil {
			return err
		}
		if line[i] == '\n' {
			return json.Unmarshal(line[:i], message)
		}
	}
	return errors.New("a message in the tunnel is too long")
}

func muxConfig(pingEvery time.Duration) *yamux.Config {
	config := yamux.DefaultConfig()
	config.KeepAliveInterval = pingEvery
	config.ConnectionWriteTimeout, config.StreamOpenTimeout = silenceLimit, silenceLimit
	config.StreamCloseTimeout = silenceLimit / 2
	config.LogOutput = io.Discard
	return config
}

// muxStream is a stream whose Close also ends a Read, as a socket's does.
type muxStream struct{ *yamux.Stream }

func (s muxStream) Close() error { return errors.Join(s.SetDeadline(time.Now()), s.Stream.Close()) }
