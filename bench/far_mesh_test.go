//go:build e2e && linux

package bench

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	crypto "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/format/batch"
	"github.com/auditmesh/auditmesh/internal/format/bulletin"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/format/catalog/catalogtest"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/layout"
	"github.com/auditmesh/auditmesh/internal/format/nametree"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/keys"
	"github.com/auditmesh/auditmesh/internal/mesh/meshtest"
	"github.com/auditmesh/auditmesh/internal/provider"
	"github.com/auditmesh/auditmesh/internal/provider/folderstore"
	"github.com/auditmesh/auditmesh/internal/provider/reach"
	"github.com/auditmesh/auditmesh/internal/provider/storage"
	"github.com/auditmesh/auditmesh/internal/publish"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
	"github.com/auditmesh/auditmesh/internal/publish/serve"
	"github.com/auditmesh/auditmesh/internal/relay"
	"github.com/auditmesh/auditmesh/internal/system/wait"
)

var (
	farRules     = flag.Uint64("far-rules", mesh.DefaultParams().Rules, "the mesh's rules; 581b1067 needs 5, which has no stripes")
	farProviders = flag.Int("far-providers", 4000, "providers in the verdict")
	farItems     = flag.Int("far-items", 200_000, "made-up items in the catalog")
	farSuspended = flag.Int("far-suspended", 2000, "providers that the bulletin lists")
	farHandovers = flag.Int("far-handovers", 0, "changes of charter since the genesis")
)

const (
	farAuditors = 300
	// farHolders have the items that are read. One stripe needs as many.
	farHolders = 80
	farFiles   = 200
	farNames   = 100_000
)

var discard = slog.New(slog.DiscardHandler)

// A farMesh has real verdicts, bulletins, proofs and daemons. Its auditors only serve, and the outcomes of challenges are made up.
type farMesh struct {
	*desk
	*publishtest.Mesh
	copied, coded [][]byte
	honest        http.Handler
	outdated      http.Handler // has the last verdict but one, and a bulletin of four minutes ago
	outdatedURL   string
	auditors      [farAuditors]atomic.Pointer[http.Handler]
	// What the auditors were asked, and the bytes both ways above TCP.
	requests, bytes atomic.Int64
	hung            atomic.Pointer[hangingListener]
}

// newFarMesh starts the servers. If it is guarded, the auditors use TLS, and the daemons are behind relays.
func newFarMesh(t *testing.T, guarded bool) *farMesh {
	m := &farMesh{desk: newDesk(t)}
	founders := meshtest.New(farAuditors)
	founders.Genesis.Charter.Params.Rules = *farRules
	epochs := 4 + 3**farHandovers
	founders.Genesis.Schedule.StartMillis = time.Now().Add(-time.Duration(epochs)*time.Hour - 5*time.Minute).UnixMilli()
	var secure *tls.Config
	if guarded {
		secure = m.certify()
	}
	for i := range m.auditors {
		founders.Genesis.Charter.Roster[i].URL = m.startAuditor(i, secure)
	}
	store, providers := must(folderstore.Open(t.TempDir())), stripetest.Daemons(m.rand, *farProviders)
	listeners := m.listenAsHolders(providers[:farHolders], guarded)
	m.Mesh = publishtest.New(t, must(catalogtest.Build(t.TempDir(), founders, providers, catalogtest.Uneven(*farItems, len(providers), 3))))
	m.startHolders(store, listeners)
	m.addFiles(store)

	for epoch := range epochs - 1 {
		if epoch%3 == 0 && epoch/3 < *farHandovers {
			m.SetParams(t, func(p *mesh.Params) { p.JobInputBytes-- })
		}
		m.pass()
	}
	must(0, os.CopyFS(m.path("outdated"), os.DirFS(m.Root)))
	outdated, mux := must(publish.Open(m.path("outdated"), m.Genesis, 0)), http.NewServeMux()
	outdated.Bulletins.Post(m.Bulletin(time.Now().Add(-4 * time.Minute)))
	serve.Routes(mux, outdated, m.Store)
	site := httptest.NewServer(mux)
	t.Cleanup(site.Close)
	m.pass()
	m.honest, m.outdated, m.outdatedURL = takingRecords(m.Handler()), takingRecords(mux), site.URL
	m.env = append(m.env, "AUDITMESH_GENESIS="+m.Published.Path(layout.Genesis), "AUDITMESH_ALLOW="+farNetwork)
	m.postBulletins()
	m.prepareJobs()
	return m
}

func (m *farMesh) pass() {
	var passed []batch.Result
	m.Close(publishtest.Epoch{Results: func(_ mesh.AuditorID, _ mesh.Slot, runs int) []batch.Result {
		if len(passed) != runs {
			passed = slices.Repeat([]batch.Result{batch.Passed}, runs)
		}
		return passed
	}})
}

// postBulletins posts one now, and one each minute. They list no holder of the files.
func (m *farMesh) postBulletins() {
	entries := make([]bulletin.Entry, *farSuspended)
	for i := range entries {
		entries[i] = bulletin.Entry{Provider: mesh.ProviderID(farHolders + i*(*farProviders-farHolders)/len(entries)), Reason: bulletin.Down}
	}
	m.Published.Bulletins.Post(m.Bulletin(time.Now(), entries...))
	go func() {
		for wait.For(m.Context(), bulletin.Heartbeat) {
			m.Published.Bulletins.Post(m.Bulletin(time.Now(), entries...))
		}
	}()
}

// certify makes a certificate for the auditors' addresses, which commands then trust.
func (m *farMesh) certify() *tls.Config {
	key := must(ecdsa.GenerateKey(elliptic.P256(), crypto.Reader))
	template := &x509.Certificate{NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{net.ParseIP(farHost)}}
	signed := must(x509.CreateCertificate(crypto.Reader, template, template, key.Public(), key))
	must(0, os.WriteFile(m.path("roots.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: signed}), 0o644))
	m.env = append(m.env, "SSL_CERT_FILE="+m.path("roots.pem"))
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{signed}, PrivateKey: key}}}
}

func (m *farMesh) startAuditor(i int, secure *tls.Config) (url string) {
	listener, address := listenFar()
	listener, url = countedListener{listener, &m.bytes}, "http://"+address
	if secure != nil {
		listener, url = tls.NewListener(listener, secure), "https://"+address
	}
	server := &http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		m.requests.Add(1)
		(*m.auditors[i].Load()).ServeHTTP(w, r)
	})}
	go func() { _ = server.Serve(listener) }()
	m.Cleanup(func() { _ = server.Close() })
	return url
}

type countedListener struct {
	net.Listener
	bytes *atomic.Int64
}

func (l countedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countedConn{conn, l.bytes}, err
}

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.bytes.Add(int64(n))
	return n, err
}

func (c countedConn) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// listenAsHolders gives each provider its key and its address.
func (m *farMesh) listenAsHolders(holders []catalog.Provider, relayed bool) (listeners []net.Listener) {
	known := map[keys.SignKey]bool{}
	for _, h := range catalogtest.WithJobs(holders) {
		known[h.Key] = true
	}
	var relays []string
	for relayed && len(relays) < 2 {
		listener, address := listenFar()
		r := must(relay.New(relay.Config{Address: address, Log: discard}))
		r.SetProviders(known)
		go func() { _ = r.Serve(m.Context(), listener, nil) }()
		relays = append(relays, address)
	}
	reached := make([]*reach.Listener, len(holders))
	for i := range holders {
		secret := catalogtest.ProviderKey(holders[i].ID)
		listener, address := listenFar()
		holders[i].URL = "http://" + address
		if relayed {
			reached[i] = reach.Start(reach.Config{Secret: secret, Listener: listener, Pinned: relays, Allow: must(fetch.ParseAllow([]string{farNetwork})), Log: discard})
			listener = reached[i]
		}
		if *farHang {
			listener = &hangingListener{listener, &m.hung}
		}
		listeners = append(listeners, listener)
	}
	for i, l := range reached {
		if l != nil {
			holders[i].URL = must(l.Next(m.Context(), ""))
		}
	}
	return listeners
}

// startHolders starts a daemon at each provider's listener. All share one store.
func (m *farMesh) startHolders(store storage.Store, listeners []net.Listener) {
	authority := provider.NewAuthority(m.Genesis)
	for i, listener := range listeners {
		secret := catalogtest.ProviderKey(mesh.ProviderID(i))
		daemon := provider.NewServer(provider.Config{Store: store, Secret: secret, Authority: authority, Jobs: 1, Log: discard})
		go func() { _ = daemon.Serve(m.Context(), listener, nil) }()
	}
}

// addFiles lists small files with three copies, publishes their names among many others, and packs further files into a stripe.
func (m *farMesh) addFiles(store storage.Store) {
	var draft catalog.Draft
	var items []catalog.Item
	add := func(data []byte, holders ...int) {
		item := catalog.Item{ID: content.ID(data), Size: uint64(len(data))}
		for _, h := range slices.Sorted(slices.Values(holders)) {
			item.Holders = append(item.Holders, catalog.Holder{Provider: mesh.ProviderID(h)})
		}
		if items = append(items, item); len(holders) > 0 {
			must(0, storage.Put(m.Context(), store, item.ID, item.Size, bytes.NewReader(data)))
		}
	}
	addCopied := func(data []byte) { add(data, m.rand.Perm(farHolders)[:3]...) }
	small := func() []byte { return stripetest.Bytes(m.rand.Uint64(), 100+m.rand.IntN(10_000)) }
	for range farFiles {
		m.copied = append(m.copied, small())
		addCopied(m.copied[len(m.copied)-1])
	}
	pack, head := m.publishNames()
	addCopied(pack)
	addCopied(head)
	if !m.Genesis.Charter.Tagged() {
		items = append(items, nametree.PointerTo(0, content.ID(head))...)
	} else {
		nametree.Published.Put(&draft, catalog.RecordID{}, content.ID(head))
		for range farFiles {
			m.coded = append(m.coded, small())
		}
		packed := stripetest.Pack(m.T, stripe.Code{K: 32, N: farHolders}, m.coded...)
		stripe.Put(&draft, packed.Stripe)
		for i, shard := range packed.Bytes {
			add(shard, i)
		}
		for i, data := range m.coded {
			stripe.PutLayout(&draft, content.ID(data), packed.Layout(i))
			add(data)
		}
	}
	draft.Items = catalog.Sorted(items...)
	m.Change(m.T, draft)
}

// farPath is where file i is published.
func farPath(i int) string { return fmt.Sprintf("files/%06d.bin", i*(farNames/farFiles)) }

func (m *farMesh) publishNames() (pack, head []byte) {
	appendNode := func(node []byte) (uint64, error) {
		pack = append(pack, node...)
		return uint64(len(pack) - len(node)), nil
	}
	root := must(nametree.Tree{}.Edit(appendNode, func(put func(string, []byte) error) error {
		for n := range farNames {
			file := nametree.PublicFile{ID: stripetest.AnyID(m.rand), Size: 1, Modified: time.Unix(1e9, 0)}
			if data := m.copied[n/(farNames/farFiles)]; n%(farNames/farFiles) == 0 {
				file.ID, file.Size = content.ID(data), uint64(len(data))
			}
			must(0, put(fmt.Sprintf("files/%06d.bin", n), file.Encode()))
		}
		return nil
	}))
	return pack, nametree.PublicHead{Packs: nametree.Packs{{ID: content.ID(pack), Size: uint64(len(pack))}}, Root: root}.Encode()
}
