//go:build e2e

package archive

import (
	"context"
	"encoding/binary"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/lab/cheat"
	"github.com/auditmesh/auditmesh/internal/lab/homeline"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
)

// A layout is the size and pace of a town.
type layout struct {
	files, size int
	// Files have so many whole copies, or else lie in stripes of a code.
	copies int
	code   string
	// gap is the mean time between two screenings of a provider.
	gap time.Duration
	// answer is the time to answer. An epoch has four slots of that length.
	answer time.Duration
}

// A town is a site whose daemons stand behind fronts, on volunteers' lines.
type town struct {
	*site
	layout
	residents  []*resident
	ring       cheat.Ring
	ownedRelay *cheat.Front // of the cheats; nil if nobody is relayed
	founding   *listing
	catalog    atomic.Pointer[listing]
	service    atomic.Int64 // its process ID

	ctx        context.Context // ends before the town does
	background sync.WaitGroup
}

// A resident is a provider in its role.
type resident struct {
	role
	town  *town
	front *cheat.Front
	url   string // in the catalog
	// listed says that the newest verdict has no penalty of the archive's for it.
	listed atomic.Bool
	// framed says that a thief has convicted it.
	framed bool
}

// listing is the public catalog, as a borrower reads it.
type listing struct {
	holders map[client.ItemID][]string
	stripes map[client.ItemID]stripe.Stripe // by shard
}

// newTown founds a mesh in which everybody is honest and every line is fast, and waits until all pass.
func newTown(s *site, l layout, roles []role) *town {
	t := &town{site: s, layout: l, ring: cheat.Ring{Friends: map[string]bool{}}}
	auditors := []string{"a0", "a1", "a2", "a3"}
	var records []string
	for _, name := range auditors {
		records = append(records, s.auditorKeys(name))
	}
	for _, r := range roles {
		if record := s.providerKeys(r.name); !r.newcomer {
			records = append(records, record)
		}
	}
	s.phrase = regexp.MustCompile(`auditmesh_root\S+`).FindString(s.run(append([]string{"archive", "init"}, records...)...))
	s.check(os.WriteFile(s.path("phrase"), []byte(s.phrase), 0o600))
	var view struct{ Charter struct{ Archive string } }
	s.check(json.Unmarshal([]byte(s.run("archive", "show", "--json")), &view))
	for _, r := range roles {
		t.moveIn(r).startDaemon("--archive-key", view.Charter.Archive)
	}
	t.fill()
	s.run("archive", "found", "--name", "town", "--test", "--start", "3s", "--epoch", (4 * l.answer).String(), "--slots", "4",
		"--grace", (l.answer * 5 / 4).String(), "--param", "min_runs=28", "--param", fmt.Sprint("answer_ms=", l.answer.Milliseconds()))
	for _, r := range t.residents {
		r.restart()
	}
	for _, name := range auditors {
		s.startAuditor(name, "--source", s.host(name))
	}
	s.run("archive", "submit")
	t.startRelays()
	s.client = must(client.New(must(client.LoadGenesis(s.path("archive", "genesis.json"))), client.Options{StateDir: s.path("state")}))
	var stop context.CancelFunc
	t.ctx, stop = context.WithCancel(s.Context())
	s.Cleanup(func() { stop(); t.background.Wait() })
	t.until("every provider passes and is paid", func(v *client.Verdict, table *client.Table) bool {
		t.readCatalog(v)
		return !slices.ContainsFunc(table.Providers, func(p client.Provider) bool { return p.Share == 0 })
	})
	t.founding = t.catalog.Load()
	return t
}

// moveIn starts a provider's front.
func (t *town) moveIn(role role) *resident {
	r := &resident{role: role, town: t, front: must(cheat.Start(t.host(role.name)+":7500", t.host(role.name)+":7501", homeline.Shape{}))}
	r.url = r.front.URL()
	r.listed.Store(true)
	t.Cleanup(r.front.Close)
	t.residents = append(t.residents, r)
	return r
}

func (r *resident) startDaemon(trust ...string) {
	r.town.start(r.name, ":7501", slices.Concat([]string{"provider", "serve", "--dir", r.name, "--key", r.name + ".key",
		"--allow", "127.0.0.0/8", "--min-free", "1MB"}, trust, r.flags)...)
}

// restart kills a daemon, and starts one that follows the mesh.
func (r *resident) restart() {
	r.town.kill(r.name)
	flags := []string{"--genesis", "archive/genesis.json"}
	if r.relayed {
		flags = append(flags, "--relay", r.town.host("relay0")+":7700", "--relay", r.town.host("relay1")+":7700")
	}
	r.startDaemon(flags...)
}

// startRelays lists the residents that are behind NAT with two relays. The first belongs to the cheats.
func (t *town) startRelays() {
	if !slices.ContainsFunc(t.residents, func(r *resident) bool { return r.relayed }) {
		return
	}
	first, second := t.host("relay0")+":7700", t.host("relay1")+":7700"
	t.ownedRelay = must(cheat.Start(first, t.host("relay0")+":7701", homeline.Shape{}))
	t.Cleanup(t.ownedRelay.Close)
	t.start("relay0", ":7701", "relay", "--genesis", "archive/genesis.json", "--address", first, "--state", "relay0")
	t.start("relay1", ":7700", "relay", "--genesis", "archive/genesis.json", "--address", second, "--state", "relay1")
	for _, r := range t.residents {
		if r.relayed {
			key := must(keys.Load(t.path(r.name + ".key"))).Public().Sign
			r.url = fmt.Sprintf("http://%s/relay/%x/%s", first, key[:], second)
			t.run("archive", "edit-provider", r.name, "--url", r.url)
		}
	}
}

// fill places random files, and deletes the originals.
func (t *town) fill() {
	t.check(os.Mkdir(t.path("files"), 0o755))
	random := rand.NewChaCha8([32]byte{})
	for i := range t.files {
		data := make([]byte, t.size)
		_, _ = random.Read(data)
		t.check(os.WriteFile(t.path("files", fmt.Sprint(i)), data, 0o644))
		t.items = append(t.items, content.ID(data))
	}
	t.run("archive", "import", "files")
	how := []string{"--copies", fmt.Sprint(t.copies)}
	if t.code != "" {
		how = []string{"--code", t.code, "--stripe-size", "1MiB"}
	}
	t.run(append([]string{"archive", "place", "--allow", "127.0.0.0/8"}, how...)...)
	t.check(os.RemoveAll(t.path("files")))
}

func (t *town) readCatalog(v *client.Verdict) {
	l := &listing{map[client.ItemID][]string{}, map[client.ItemID]stripe.Stripe{}}
	rows := must(csv.NewReader(strings.NewReader(t.run("archive", "export"))).ReadAll())
	hash, provider := slices.Index(rows[0], "hash"), slices.Index(rows[0], "provider")
	for _, row := range rows[1:] {
		if row[provider] != "" { // an item in a stripe has none
			id := must(client.ParseItemID(row[hash]))
			l.holders[id] = append(l.holders[id], row[provider])
		}
	}
	t.check(stripe.Each(v.Records(t.Context()), func(_ stripe.ID, s stripe.Stripe) error {
		for _, shard := range s.Shards {
			l.stripes[shard] = s
		}
		return nil
	}))
	t.catalog.Store(l)
}

// begin puts every resident on its line and in its role, and starts the service.
func (t *town) begin() {
	for _, r := range t.residents {
		if r.inRing {
			t.ring.Friends[r.url] = true
		}
	}
	for _, r := range t.residents {
		r.takeRole()
		if r.newcomer {
			t.run("archive", "add", r.name+".json")
		}
	}
	if t.ownedRelay != nil {
		// It says that each pause has begun, and holds back every test and download.
		t.ownedRelay.Behave(cheat.IgnorePauses(), cheat.When(cheat.Tested, cheat.Silence), cheat.When(cheat.Downloads, cheat.Trickle(2<<10)))
	}
	t.startService()
}

func (r *resident) takeRole() {
	r.front.Line.Reshape(r.line)
	var conducts []cheat.Conduct
	if r.inRing {
		conducts = append(conducts, r.town.ring.Witness)
	}
	if r.conduct != nil {
		conducts = append(conducts, r.conduct(r))
	}
	r.front.Behave(conducts...)
}

func (t *town) startService() {
	t.launch("service", ":7602", "repair", "--follow", "--allow", "127.0.0.0/8", "--metrics", t.host("service")+":7602", "--inspect-every", t.gap.String())
	t.service.Store(int64(t.running["service"].Process.Pid))
}

// every calls do after random gaps with that mean, until the town ends.
func (t *town) every(gap time.Duration, do func()) {
	t.background.Go(func() {
		for {
			select {
			case <-t.ctx.Done():
				return
			case <-time.After(gap/2 + rand.N(gap)):
				do()
			}
		}
	})
}

func (t *town) resident(name string) *resident {
	return t.residents[slices.IndexFunc(t.residents, func(r *resident) bool { return r.name == name })]
}

// borrowing is the supply of a provider that asks the listed holders of an item, or of its stripe's other
// shards. It knows which of them have the bytes and serve them, and keeps what too few of those have.
func (r *resident) borrowing() cheat.Supply {
	lenders := func(id client.ItemID) (lenders []cheat.Lender, need int) {
		l := r.town.catalog.Load()
		items, need := []client.ItemID{id}, 1
		if s, ok := l.stripes[id]; ok {
			items, need = s.Shards, s.Code.K
		}
		for _, item := range items {
			for _, name := range l.holders[item] {
				if holder := r.town.resident(name); holder.lends() {
					lenders = append(lenders, cheat.Lender{URL: holder.url, Item: item})
				}
			}
		}
		return lenders, need
	}
	borrow := cheat.Borrowing(lenders)
	return func(ctx context.Context, line *homeline.Line, span cheat.Span) error {
		if all, need := lenders(span.Item); len(all) < need {
			return nil
		}
		return borrow(ctx, line, span)
	}
}

// fromAuditor picks the requests that come from an auditor's address.
func (t *town) fromAuditor() cheat.Condition {
	addresses := []string{t.host("a0"), t.host("a1"), t.host("a2"), t.host("a3")}
	return func(r *cheat.Request) bool { return slices.Contains(addresses, r.From.Addr().String()) }
}

// fromService stands for knowing the service's address. On loopback it shares that with clients
// and daemons, so this asks the kernel whose connection it is.
func (t *town) fromService(r *cheat.Request) bool {
	to := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr).AddrPort()
	socket := fmt.Sprintf("socket:[%d]", inodeOf(r.From, to))
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", t.service.Load()))
	return slices.ContainsFunc(files, func(file string) bool {
		target, _ := os.Readlink(file)
		return target == socket
	})
}

// inodeOf returns the inode of a TCP connection's socket, or 0. It uses sock_diag(7), since
// reading /proc/net/tcp walks the connections of the whole machine.
func inodeOf(from, to netip.AddrPort) uint32 {
	const sockDiagByFamily, inodeAt = 20, unix.SizeofNlMsghdr + 68
	var request struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		FromPort, ToPort       [2]byte
		From, To               [16]byte
		Interface              uint32
		Cookie                 uint64
	}
	request.Len, request.Type, request.Flags = uint32(binary.Size(request)), sockDiagByFamily, unix.NLM_F_REQUEST
	request.Family, request.Protocol, request.States, request.Cookie = unix.AF_INET, unix.IPPROTO_TCP, math.MaxUint32, math.MaxUint64
	binary.BigEndian.PutUint16(request.FromPort[:], from.Port())
	binary.BigEndian.PutUint16(request.ToPort[:], to.Port())
	copy(request.From[:], from.Addr().Unmap().AsSlice())
	copy(request.To[:], to.Addr().Unmap().AsSlice())
	kernel := must(unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG))
	defer unix.Close(kernel)
	must(unix.Write(kernel, must(binary.Append(nil, binary.NativeEndian, request))))
	answer := make([]byte, 1024)
	if n, _ := unix.Read(kernel, answer); n < inodeAt+4 || binary.NativeEndian.Uint16(answer[4:]) != sockDiagByFamily {
		return 0
	}
	return binary.NativeEndian.Uint32(answer[inodeAt:])
}
