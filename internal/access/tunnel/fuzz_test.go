package tunnel

import (
	"bytes"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
)

const sampleRelay = "relay.example.org:7700"

// scripted is a connection whose other end sends fixed bytes.
type scripted struct {
	net.Conn
	unread  *bytes.Reader
	written bytes.Buffer
}

func (s *scripted) Read(p []byte) (int, error)  { return s.unread.Read(p) }
func (s *scripted) Write(p []byte) (int, error) { return s.written.Write(p) }
func (s *scripted) SetDeadline(time.Time) error { return nil }

func FuzzAMessageTakesOneBoundedLine(f *testing.F) {
	f.Add([]byte(`{"from":"192.0.2.1:5","ticket":"T"}` + "\nGET / HTTP/1.1\r\n"))
	f.Add(bytes.Repeat([]byte{' '}, 2*maxMessage))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := bytes.NewReader(data)
		err := receive(r, new(call))
		if taken := len(data) - r.Len(); taken > maxMessage || err == nil && taken != bytes.IndexByte(data, '\n')+1 {
			t.Fatalf("it took %d bytes: %v", taken, err)
		}
	})
}

func FuzzNoGreetingGetsALoginForAnotherRelay(f *testing.F) {
	secret := meshtest.Key("provider")
	f.Add([]byte("HTTP/1.1 101 Switching Protocols\r\n\r\n" + `{"nonce":"N"}` + "\n{}\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		conn := &scripted{unread: bytes.NewReader(data)}
		if upgrade(conn, sampleRelay, Path) != nil {
			return
		}
		var hello greeting
		unreadable := receive(bytes.NewReader(data[len(data)-conn.unread.Len():]), &hello)
		conn.written.Reset()
		_ = logIn(conn, sampleRelay, secret)
		var sent login
		if err := receive(&conn.written, &sent); (err == nil) != (unreadable == nil) {
			t.Fatalf("greeting: %v; login: %v", unreadable, err)
		}
		holdsAt := func(relay string) bool { return sent.Key.Verify(loginDigest(relay, hello.Nonce), sent.Signature) }
		if unreadable == nil && (!holdsAt(sampleRelay) || holdsAt("other.example.org:7700")) {
			t.Fatal("the login is not for this relay alone")
		}
	})
}

func FuzzNoLoginThatWasMadeBeforeTheGreetingIsAdmitted(f *testing.F) {
	secret := meshtest.Key("provider")
	var replay bytes.Buffer
	_ = send(&replay, login{secret.Public().Sign, secret.Sign(loginDigest(sampleRelay, ""))})
	f.Add(replay.Bytes())
	f.Add([]byte("{}\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		hub := &Hub{Address: sampleRelay}
		_, _ = hub.Accept(&scripted{unread: bytes.NewReader(data)}, func(key keys.SignKey) error {
			t.Errorf("%v was admitted", key)
			return errors.New("refused")
		})
	})
}
