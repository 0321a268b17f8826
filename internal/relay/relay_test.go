package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/assign"
	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/tunnel"
	"github.com/auditmesh/auditmesh/internal/access/upload"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
)

func TestADaemonWorksThroughRelays(t *testing.T) {
	relays, hosts := startRelays(t, 3)
	dir := t.TempDir()
	_, daemon := startDaemon(t, folder(dir), suggesting(hosts))
	client := reader.HTTPClient()
	for i, r := range relays {
		for _, size := range []int{0, 100 + i, 30_000 + i, 3_000_000 + i} {
			data := randomBytes(size)
			if err := errors.Join(send(t.Context(), client, daemon, data), download(t.Context(), daemon, data)); err != nil {
				t.Fatalf("%d bytes with %d relays down: %v", size, i, err)
			}
			if outcome := challenge(t.Context(), daemon, data); outcome != mesh.Pass {
				t.Fatal(outcome)
			}
		}
		status, err := assign.Client{HTTP: client, Secret: archiveSecret}.Status(t.Context(), assign.Target{URL: daemon.URL, Key: daemonKey}, mesh.ItemID{1})
		if err != nil || status.State != assign.Unknown {
			t.Errorf("an order gave %+v, %v", status, err)
		}
		stranger := upload.Uploader{HTTP: client, Secret: daemonSecret}
		err = stranger.Upload(t.Context(), daemon.URL, daemonKey, mesh.ItemID{1}, 1<<20, bytes.NewReader(make([]byte, 1<<20)))
		if !strings.Contains(fmt.Sprint(err), "provider refused") {
			t.Errorf("a stranger's upload gave %v", err)
		}
		resp, err := client.Head(daemon.URL)
		if err != nil {
			t.Fatal(err)
		}
		resp.Body.Close()
		r.stop()
	}
	if outcome := challenge(t.Context(), daemon, randomBytes(100)); outcome != mesh.NoAnswer {
		t.Errorf("with no relay, a challenge gave %v", outcome)
	}
}

func TestRealLossesShowThroughRelays(t *testing.T) {
	_, hosts := startRelays(t, 2)
	dir, data := t.TempDir(), randomBytes(500_000)
	_, daemon := startDaemon(t, folder(dir), suggesting(hosts))
	if err := send(t.Context(), reader.HTTPClient(), daemon, data); err != nil {
		t.Fatal(err)
	}
	if status, _ := get(daemon.URL + string(content.AppendRead(nil, content.ID(data), content.Range{Length: 9}))); status != http.StatusOK {
		t.Errorf("a plain reader got status %d", status)
	}
	path, damaged := folderstore.CopyPath(dir, content.ID(data)), bytes.Clone(data)
	damaged[400_000]++
	if err := errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, damaged, 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, outcome, err := reader.Challenge(t.Context(), daemon, content.ID(data), 500_000, 400_000, 1); outcome != mesh.NoAnswer || !errors.Is(err, fetch.ErrUnnamedDamage) {
		t.Errorf("a challenge of damage gave %v", err)
	}
	if err := download(t.Context(), daemon, data); fetch.OutcomeOf(err) != mesh.BadData {
		t.Errorf("a download of damage gave %v", err)
	}
	if err := download(t.Context(), daemon, randomBytes(5000)); !errors.Is(err, fetch.ErrMissing) {
		t.Errorf("a download of a missing item gave %v", err)
	}
}

func TestFurtherTriesDoNotHideADaemonThatFailsATenthOfItsReads(t *testing.T) {
	_, hosts := startRelays(t, 3)
	data := randomBytes(2000)
	_, item := content.InMemory(data)
	var reads atomic.Int32
	url := startHandler(t, hosts, func(w http.ResponseWriter, r *http.Request) {
		_, want, err := content.ParseRead(r.URL.Path, r.URL.RawQuery)
		if err != nil {
			return
		}
		switch reads.Add(1) % 20 {
		case 0:
			http.Error(w, "the disk failed", http.StatusServiceUnavailable)
		case 10:
			panic(http.ErrAbortHandler)
		default:
			_ = item.WriteSlice(w, want)
		}
	})
	failed := 0
	for range 200 {
		if challenge(t.Context(), fetch.Source{URL: url}, data) != mesh.Pass {
			failed++
		}
	}
	if failed != 20 || reads.Load() != 200 {
		t.Errorf("%d of 200 challenges failed, and the store was read %d times", failed, reads.Load())
	}
}

func TestTheDaemonSeesTheReadersAddress(t *testing.T) {
	_, hosts := startRelays(t, 1)
	url := startHandler(t, hosts, func(w http.ResponseWriter, r *http.Request) { fmt.Fprintf(w, "<%s>", r.RemoteAddr) })
	for _, length := range []uint64{1, 1 << 20} {
		conn := must(net.Dial("tcp", hosts[0]))
		defer conn.Close()
		fmt.Fprintf(conn, "GET %s%s HTTP/1.0\r\n\r\n", url, content.AppendRead(nil, mesh.ItemID{}, content.Range{Length: length}))
		if answer := string(must(io.ReadAll(conn))); !strings.HasSuffix(answer, "<"+conn.LocalAddr().String()+">") {
			t.Errorf("a read of %d bytes from %v gave %q", length, conn.LocalAddr(), answer)
		}
	}
}

func TestAnUnlistedKeyGetsOnlyDialBacks(t *testing.T) {
	relays, hosts := startRelays(t, 1)
	relays[0].SetProviders(map[keys.SignKey]bool{})
	url := startHandler(t, hosts, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.RawQuery == "large" {
			_, _ = w.Write(make([]byte, 10_000))
		}
	})
	for path, want := range map[string]int{proofPath: http.StatusOK, proofPath + "?large": 0, "/v1/slices/x": http.StatusServiceUnavailable} {
		if status, body := get(url + path); status != want || len(body) > newcomerBytes {
			t.Errorf("%s gave status %d and %d bytes", path, status, len(body))
		}
	}
	began, forwarded := time.Now(), 0
	for range 100 {
		if status, _ := get(url + proofPath); status == http.StatusOK {
			forwarded++
		}
	}
	if float64(forwarded) > newcomerBurst+newcomerRate*time.Since(began).Seconds() {
		t.Errorf("%d dial-backs were forwarded in %v", forwarded, time.Since(began))
	}
	relays[0].SetProviders(map[keys.SignKey]bool{daemonKey: true})
	if status, body := get(url + "/v1/slices/x?large"); status != http.StatusOK || len(body) != 10_000 {
		t.Errorf("once listed, it got status %d", status)
	}
	relays[0].SetProviders(map[keys.SignKey]bool{})
	if status, _ := get(url + "/v1/slices/x"); status == http.StatusOK {
		t.Error("the relay forwards for a provider that has left")
	}
}

// Such a URL would pass for plain, so another provider could list it.
func TestOtherSpellingsOfAProvidersURLLeadNowhere(t *testing.T) {
	_, hosts := startRelays(t, 1)
	url, key := startHandler(t, hosts, func(http.ResponseWriter, *http.Request) {}), fmt.Sprintf("%x", daemonKey[:])
	for _, change := range [][2]string{{"/relay/", "//relay/"}, {"/relay/", "/x/../relay/"}, {"/relay/", "/%72elay/"}, {key, strings.ToUpper(key)}} {
		if status, _ := get(strings.Replace(url, change[0], change[1], 1) + "/healthz"); status != http.StatusNotFound {
			t.Errorf("with %s, the status is %d", change[1], status)
		}
	}
}

func TestALoginWorksOnlyAtTheRelayThatItNames(t *testing.T) {
	_, hosts := startRelays(t, 1)
	passedOn := func(ctx context.Context, _ string) (net.Conn, error) { return reader.Dial(ctx, hosts[0]) }
	if _, err := tunnel.Open(t.Context(), passedOn, "other.example.org:7700", daemonSecret); !strings.Contains(fmt.Sprint(err), "must be dialled as") {
		t.Errorf("got %v", err)
	}
}

func TestAFullRelayRefusesFurtherProviders(t *testing.T) {
	host := startRelay(t, listen(), Config{Providers: 1}).config.Address
	for range 2 { // the second replaces the first
		client := must(tunnel.Open(t.Context(), reader.Dial, host, daemonSecret))
		go func() { _ = client.Serve(t.Context(), nil) }()
	}
	if _, err := tunnel.Open(t.Context(), reader.Dial, host, archiveSecret); !strings.Contains(fmt.Sprint(err), errFull.Error()) {
		t.Errorf("got %v", err)
	}
}

func TestTheOwnersLimitsOnTrafficHoldAcrossARestart(t *testing.T) {
	config := Config{Rate: 4_000_000, Monthly: 2_500_000, CountFile: filepath.Join(t.TempDir(), "count.json")}
	r, data := startRelay(t, listen(), config), randomBytes(1_000_000)
	_, daemon := startDaemon(t, folder(t.TempDir()), suggesting([]string{r.config.Address}))
	began := time.Now()
	if err := errors.Join(send(t.Context(), reader.HTTPClient(), daemon, data), download(t.Context(), daemon, data)); err != nil {
		t.Fatal(err)
	}
	if took := time.Since(began); took < 390*time.Millisecond {
		t.Errorf("2 MB took only %v", took)
	}
	err := download(t.Context(), daemon, data)
	if month, _ := r.traffic.add(0); err == nil || month.Bytes > config.Monthly+2*piece {
		t.Errorf("%d bytes were forwarded, and the last download gave %v", month.Bytes, err)
	}
	r.stop()
	host := startRelay(t, listen(), config).config.Address
	if _, err := tunnel.Open(t.Context(), reader.Dial, host, daemonSecret); !strings.Contains(fmt.Sprint(err), errMonthUsed.Error()) {
		t.Errorf("after a restart, a login gave %v", err)
	}
}
