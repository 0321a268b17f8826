//go:build linux

// Command transports races ways to make a challenge, at the rate of a one-minute
// epoch. The providers are the daemon's code in another process, with items of
// 160 MB. Some are asked far more often than others, some are dead and some slow.
// It needs a network of its own, in which it makes a tunnel: see race.sh.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/lab/synth"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var (
	way       = flag.String("way", "datagram", "ordinary, lean, kept or datagram")
	providers = flag.Int("providers", 40_000, "how many")
	rate      = flag.Int("rate", 7900, "challenges a second")
	seconds   = flag.Int("seconds", 12, "to measure for, after asking every provider once")
	seed      = flag.Uint64("seed", 1, "of the traffic")
	mtu       = flag.Int("mtu", 1500, "of the network")
	loss      = flag.Float64("loss", 0, "percent of packets, each way")
	roundTrip = flag.Duration("round-trip", 100*time.Millisecond, "of the network")
	role      = flag.String("role", "", "of a child process")
)

const (
	port     = ":8080"
	items    = 1000
	patience = 5 * time.Second
	tick     = 20 * time.Millisecond
)

var collection = synth.New(1, 1)

func dead(p int) bool { return p%33 == 7 }
func slow(p int) bool { return p%50 == 9 }

type challenge struct {
	provider    int
	item        mesh.ItemID
	size, chunk uint64
	began       time.Time
}

func (c *challenge) span() content.Range {
	return content.Range{Offset: c.chunk * content.ChunkSize, Length: content.ChunkSize}
}

// A transport reports a pass only for bytes that it has verified.
type transport interface {
	begin(c *challenge)
	poll(done func(c *challenge, passed bool))
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// packets counts those that the tunnel has delivered.
func packets() (n int) {
	table, err := os.Open("/proc/net/dev")
	check(err)
	defer table.Close()
	for lines := bufio.NewScanner(table); lines.Scan(); {
		_, _ = fmt.Sscanf(lines.Text(), " race: %d %d", new(int), &n)
	}
	return n
}

// kept holds the children's input open. They end when it closes.
var kept []io.Closer

// start returns once a child is ready, with a function that gives its processor time so far.
func start(role string) func() time.Duration {
	child := exec.Command(os.Args[0], append(os.Args[1:], "-role", role)...)
	child.Stderr = os.Stderr
	ask, err := child.StdinPipe()
	check(err)
	answers, err := child.StdoutPipe()
	check(err)
	check(child.Start())
	_, err = fmt.Fscanln(answers, new(int))
	check(err)
	kept = append(kept, ask)
	return func() (used time.Duration) {
		fmt.Fprintln(ask)
		_, err := fmt.Fscanln(answers, &used)
		check(err)
		return used
	}
}

func main() {
	if flag.Parse(); *role != "" {
		map[string]func(){"providers": serve, "network": relay}[*role]()
		return
	}
	runtime.GOMAXPROCS(1)
	start("network")
	theirs := start("providers")
	at := netip.MustParseAddrPort(far + port)
	t := map[string]func() transport{
		"ordinary": func() transport { return newOrdinary(at) }, "datagram": func() transport { return newDatagrams(at) },
		"lean": func() transport { return newSockets(at, 0) }, "kept": func() transport { return newSockets(at, 11_000) },
	}[*way]()

	random := rand.New(rand.NewPCG(*seed, 0))
	var runs []int
	for p := range *providers {
		for range 1 + int(math.Exp(random.NormFloat64())/3.3) {
			if !dead(p) || random.IntN(10) == 0 { // a run ends at its first failure
				runs = append(runs, p)
			}
		}
	}
	var all [items]challenge
	for n := range all {
		all[n] = challenge{item: collection.ID(n), size: collection.Size(n)}
	}
	var took []time.Duration
	var begun, ended, blamed int
	done := func(c *challenge, passed bool) {
		if ended++; passed {
			took = append(took, time.Since(c.began))
		} else if !dead(c.provider) {
			blamed++
		}
	}
	run := func(n int) {
		for since, first := time.Now(), begun; begun < first+n; time.Sleep(tick) {
			t.poll(done)
			for due := min(int(time.Since(since).Seconds()*float64(*rate)), n); begun < first+due && begun-ended < 8192; begun++ {
				if begun%len(runs) == 0 {
					random.Shuffle(len(runs), func(i, j int) { runs[i], runs[j] = runs[j], runs[i] })
				}
				c := all[random.IntN(items)]
				c.provider, c.chunk, c.began = runs[begun%len(runs)], random.Uint64N(c.size/content.ChunkSize), time.Now()
				t.begin(&c)
			}
		}
	}
	run(len(runs))
	took, blamed = took[:0], 0
	n, since, ours, providersTime, sent := *rate**seconds, time.Now(), processorTime(), theirs(), packets()
	run(n)
	slices.Sort(took)
	each := func(d time.Duration) float64 { return float64(d.Microseconds()) / float64(n) }
	fmt.Printf("%-8s %5.0f a second; auditor %5.1f µs, providers %5.1f µs, %.2f packets; median %v, 99%% %v; %d live providers blamed\n",
		*way, float64(n)/time.Since(since).Seconds(), each(processorTime()-ours), each(theirs()-providersTime), float64(packets()-sent)/float64(n),
		took[len(took)/2].Round(time.Millisecond), took[len(took)*99/100].Round(time.Millisecond), blamed)
}
