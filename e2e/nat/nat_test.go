//go:build e2e && linux

package nat

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/relayed"
	"github.com/auditmesh/auditmesh/internal/provider/aside"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
)

const bothRelays = "--relay " + relay1 + " --relay " + relay2

var (
	film   = []byte(strings.Repeat(rand.Text()+" ", 150_000))
	filmID = content.ID(film)
)

// found starts a mesh and two relays. It returns the first relay.
func found(internet *machine) *os.Process {
	for i := range 4 {
		internet.run("keys auditor --name a%d --out a%[1]d --url http://%s:741%[1]d --peer %[2]s:740%[1]d", i, servers)
	}
	internet.run("archive init a0.json a1.json a2.json a3.json")
	internet.run("archive found --name homes --test --epoch 3s --grace 1s --slots 3 --param min_runs=40 --param answer_ms=900")
	for i := range 4 {
		internet.start(fmt.Sprint("a", i), "auditor --key a%d.key --data-dir a%[1]d --listen :741%[1]d --peer-listen :740%[1]d", i)
	}
	internet.succeeds("archive submit")
	internet.write("files/film", film)
	internet.start("relay2", "relay --address "+relay2+" --listen "+relay2)
	return internet.start("relay1", "relay --address "+relay1+" --listen "+relay1)
}

// serve starts a daemon, and has the archive list it at the URL that it logs.
func serve(internet, home *machine, name, flags string) string {
	home.shell("mkdir -p %s", name)
	home.run("keys provider --name %s --out %[1]s --url http://unknown.invalid", name)
	home.start(name, "provider serve --dir %s --key %[1]s.key --min-free 1MB %s", name, flags)
	url := home.loggedURL(name)
	home.run("keys provider --name %s --out %[1]s --url %s --keep-key --runs-jobs", name, url)
	internet.run("archive add %s.json", name)
	return url
}

func storeFilm(home *machine, name string) {
	home.shell("mkdir %s", name)
	store, err := folderstore.Open(filepath.Join(home.dir, name))
	home.check(err)
	home.check(storage.Put(home.Context(), store, filmID, uint64(len(film)), bytes.NewReader(film)))
}

func challenge(internet *machine, url string) error {
	_, _, err := internet.fetcher().Challenge(internet.Context(), fetch.Source{URL: url}, filmID, uint64(len(film)), 1<<20, 1024)
	return err
}

// awaitPass waits for a verdict in which the provider passes, of an epoch that begins after the call. It returns the URL there.
func awaitPass(internet *machine, name string) (url string) {
	var first uint64
	internet.eventually(name+" passes", func() error {
		out, err := internet.try("show provider %s --json", name)
		var shown struct {
			Epoch    uint64
			Provider struct{ Standing, URL string }
		}
		if err != nil || json.Unmarshal([]byte(out[strings.Index(out, "{"):]), &shown) != nil {
			return fmt.Errorf("%s: %w", out, err)
		}
		if first == 0 {
			first = shown.Epoch
		}
		if shown.Epoch < first+3 || shown.Provider.Standing != "passing" {
			return fmt.Errorf("the verdict has %s", out)
		}
		url = shown.Provider.URL
		return nil
	})
	return url
}

func TestAProviderBehindAClosedNATTakesPartThroughRelays(t *testing.T) {
	internet, router := newInternet(t)
	firstRelay := found(internet)
	var url string
	for i, name := range []string{"attic", "cellar"} {
		url = serve(internet, newHome(router, 2+i), name, bothRelays+" --jobs 1")
	}
	internet.run("archive import files")
	internet.succeeds("archive place --copies 1")
	internet.shell("rm files/film")
	internet.succeeds("archive place --copies 2") // from one relayed daemon to the other
	awaitPass(internet, "attic")

	internet.check(firstRelay.Signal(syscall.SIGSTOP))
	changeAddress(internet, router)
	internet.eventually("the relay bridges the change of address", func() error { return challenge(internet, url) })
	awaitPass(internet, "cellar")
	internet.write("count.wasm", job.WordCount)
	internet.succeeds(fmt.Sprintf("job run count.wasm %v --key archive/archive.key", filmID))
	internet.succeeds(fmt.Sprintf("get %v -o copy", filmID))
	if internet.read("copy") != string(film) {
		t.Error("the download differs")
	}

	internet.shell("rm attic/%s", aside.OwnPath(filmID))
	internet.eventually("the auditors have fetched the daemon's statement through a relay", func() error {
		out, err := internet.try("show findings")
		if err != nil || !regexp.MustCompile(filmID.String()+` +attic +unavailable.*its daemon`).MatchString(out) {
			return fmt.Errorf("%s: %w", out, err)
		}
		return nil
	})
}

func TestAVolunteerJoinsFromBehindAClosedNATAndReplacesARelay(t *testing.T) {
	internet, router := newInternet(t)
	firstRelay := found(internet)
	const relay3 = servers + ":7700"
	internet.start("relay3", "relay --address "+relay3+" --listen "+relay3)
	internet.start("reception", "reception")
	internet.run("archive import files")
	internet.run("archive policy --reception http://%s:7800 --relays %s,%s", servers, relay1, relay2)
	internet.start("service", "repair --follow")
	invitation := regexp.MustCompile(`am1_\S+`).FindString(internet.run("archive invite"))
	newHome(router, 2).start("attic", "provider join %s --name attic --dir attic --capacity 100MB --min-free 1MB", invitation)
	internet.succeeds("archive place --copies 1")
	if url := awaitPass(internet, "attic"); relayed.OwnHost(url) != "" || len(relayed.Relays(url)) != 2 {
		t.Fatalf("the URL is %s", url)
	}

	internet.run("archive policy --relays %s,%s,%s", relay1, relay2, relay3)
	internet.check(firstRelay.Kill())
	internet.eventually("a verdict has the new relay in place of the dead one", func() error {
		out := internet.run("show provider attic")
		if !strings.Contains(out, "passing") {
			t.Fatal(out)
		}
		if strings.Contains(out, relay1) || !strings.Contains(out, relay3) {
			return errors.New(out)
		}
		return nil
	})
}

func TestARouterForwardsAPortForEachMachineThatAsks(t *testing.T) {
	t.Parallel()
	for name, protocols := range map[string]string{"UPnP": "enable_upnp=yes\nenable_natpmp=no", "NAT-PMP": "enable_upnp=no\nenable_natpmp=yes"} {
		t.Run(name, func(t *testing.T) {
			internet, router := newInternet(t)
			found(internet)
			homes := []*machine{newHome(router, 2), newHome(router, 3)}
			router.write("upnp.conf", []byte("ext_ifname=wan\nlistening_ip=lan\nsecure_mode=yes\nuuid=00000000-0000-0000-0000-000000000001\n"+protocols+"\n"))
			router.launch("miniupnpd", router.command("miniupnpd", "-d", "-f", "upnp.conf", "-P", "upnp.pid"))
			router.eventually("miniupnpd listens", func() error {
				_, err := router.output(router.command("sh", "-c", "ss -lun | grep -E ':(1900|5351) '"))
				return err
			})
			var urls []string
			for i, home := range homes {
				name := fmt.Sprint("p", i)
				storeFilm(home, name)
				url := serve(internet, home, name, "--map-port "+bothRelays)
				if urls = append(urls, url); relayed.OwnHost(url) != routerOutside {
					t.Fatalf("the URL is %s", url)
				}
				internet.check(challenge(internet, relayed.Ways(url)[0]))
			}
			changeAddress(internet, router)
			internet.eventually("relays bridge the change of address", func() error { return challenge(internet, urls[0]) })
		})
	}
}

func TestDownloadsThroughRelaysDoNotDelayChallengesOnAThinUplink(t *testing.T) {
	internet, router := newInternet(t)
	found(internet)
	home := newHome(router, 2)
	router.shell("tc qdisc add dev wan root tbf rate 2mbit burst 4kb latency 4s")
	storeFilm(home, "attic")
	url := serve(internet, home, "attic", bothRelays)
	internet.eventually("it answers", func() error { return challenge(internet, url) })

	const seconds = 15
	ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
	defer cancel()
	var downloads sync.WaitGroup
	var received atomic.Uint64
	for range 8 {
		downloads.Go(func() {
			n, err := internet.fetcher().Read(ctx, io.Discard, fetch.Source{URL: url}, filmID, uint64(len(film)), 0, uint64(len(film)))
			if received.Add(n); ctx.Err() == nil {
				t.Errorf("a download ended early: %v", err)
			}
		})
	}
	var times []time.Duration
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		began := time.Now()
		if err := challenge(internet, url); err != nil {
			t.Error(err)
		}
		times = append(times, time.Since(began))
	}
	downloads.Wait()
	slices.Sort(times)
	median, megabits := times[len(times)/2], float64(received.Load())*8/seconds/1e6
	t.Logf("%d challenges took %v in the median and %v at most, beside downloads of %.2f Mbit/s", len(times), median, times[len(times)-1], megabits)
	if median > time.Second || megabits < 1 {
		t.Error("downloads delay challenges, or leave the line idle")
	}
}
