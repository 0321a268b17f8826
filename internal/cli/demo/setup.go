package demo

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/format/stripe"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

const (
	loopback = "127.0.0.0/8"
	// sampleFiles is enough that one lost copy does not fail its whole provider.
	sampleFiles = 160
)

// memberFlags are a provider's once the mesh is founded. It takes jobs only from the clients of a mesh.
var memberFlags = []string{"--genesis", archive.GenesisFile, "--jobs", "1"}

// enrol makes everyone's keys, and starts the providers for the archive's uploads.
func (d *demo) enrol() error {
	d.heading("Make keys for %d auditors, %d providers and a client, in %s", auditors, providers, d.dir)
	for _, sub := range []string{logsDir, "keys"} {
		if err := os.Mkdir(filepath.Join(d.dir, sub), 0o700); err != nil {
			return err
		}
	}
	records := []string{"client.json"}
	_, err := d.run("keys", "client", "--name", "client")
	for i := 0; err == nil && i < auditors+providers; i++ {
		var p *party
		if i < auditors {
			p, err = d.newAuditor()
		} else {
			p, err = d.newProvider()
		}
		records = append(records, "keys/"+p.name+".json")
	}
	if err != nil {
		return err
	}
	var made struct {
		Details struct {
			Key string `json:"archive_key"`
		}
	}
	if err := d.runJSON(&made, slices.Concat([]string{"archive", "init"}, records)...); err != nil {
		return err
	}
	d.uploadFlags = []string{"--archive-key", made.Details.Key}
	return d.startProviders(d.uploadFlags...)
}

func (d *demo) newAuditor() (p *party, err error) {
	p = &party{name: fmt.Sprint("auditor-", len(d.auditors)+1)}
	if p.addr, err = d.freeAddress(); err != nil {
		return p, err
	}
	if p.peer, err = d.freeAddress(); err != nil {
		return p, err
	}
	d.auditors, d.summary.Auditors = append(d.auditors, p), append(d.summary.Auditors, p.url())
	_, err = d.run("keys", "auditor", "--name", p.name, "--url", p.url(), "--peer", p.peer, "--out", "keys/"+p.name)
	return p, err
}

func (d *demo) newProvider() (p *party, err error) {
	p = &party{name: fmt.Sprint("provider-", len(d.providers)+1)}
	if p.addr, err = d.freeAddress(); err != nil {
		return p, err
	}
	d.providers = append(d.providers, p)
	if err := os.Mkdir(filepath.Join(d.dir, p.name), 0o700); err != nil {
		return p, err
	}
	_, err = d.run("keys", "provider", "--name", p.name, "--url", p.url(), "--runs-jobs", "--out", "keys/"+p.name)
	return p, err
}

func (d *demo) runJSON(into any, args ...string) error {
	out, err := d.run(append(args, "--json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(out, into)
}

// startProviders starts each provider, or starts it again, with more flags.
func (d *demo) startProviders(flags ...string) error {
	for _, p := range d.providers {
		if err := d.startProvider(p, flags...); err != nil {
			return err
		}
	}
	return d.awaitUp(d.providers)
}

func (d *demo) startProvider(p *party, flags ...string) error {
	if p.end != nil {
		p.end(syscall.SIGTERM)
	}
	args := []string{"provider", "serve", "--dir", p.name, "--listen", p.addr, "--key", "keys/" + p.name + ".key", "--min-free", "100000000"}
	return d.start(p, append(args, flags...)...)
}

// store imports the files and uploads their shards.
func (d *demo) store() (err error) {
	d.heading("Store the files as %d shards, of which any %d give every byte", providers, needed)
	from := "samples"
	if d.From == "" {
		err = writeSamples(filepath.Join(d.dir, from))
	} else {
		from, err = filepath.Abs(d.From)
	}
	if err != nil {
		return err
	}
	d.from = from
	if err := d.show("archive", "import", from); err != nil {
		return err
	}
	if err := d.runJSON(&d.files, "archive", "files"); err != nil {
		return err
	}
	if !slices.ContainsFunc(d.files, func(f names.File) bool { return f.Size > 0 }) {
		return fmt.Errorf("%s has no file with any bytes in it, so there would be nothing to audit", from)
	}
	if err := d.show("archive", "place", "--code", stripe.Code{K: needed, N: providers}.String(), "--copies", fmt.Sprint(copies), "--allow", loopback); err != nil {
		return err
	}
	return d.show("archive", "publish", from, "--as", publishedAs, "--allow", loopback)
}

func writeSamples(dir string) error {
	words := strings.Fields("archive auditor batch catalog challenge epoch item provider quorum receipt root seal slot trust verdict")
	err := os.Mkdir(dir, 0o700)
	for i := range sampleFiles {
		var text strings.Builder
		for range 200 + rand.N(200) {
			for range 7 {
				text.WriteString(words[rand.N(len(words))] + " ")
			}
			text.WriteString("\n")
		}
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, fmt.Sprintf("notes-%03d.txt", i+1)), []byte(text.String()), 0o600))
	}
	return err
}

// found writes the genesis and starts the auditors.
func (d *demo) found() error {
	d.heading("Found the mesh, with %v epochs in place of hourly ones", epoch)
	err := d.show("archive", "found", "--name", "demo", "--test", "--start", "1s",
		"--epoch", epoch.String(), "--grace", grace.String(), "--param", fmt.Sprint("min_runs=", runs))
	if err != nil {
		return err
	}
	genesis := filepath.Join(d.dir, archive.GenesisFile)
	if err := os.Link(filepath.Join(d.dir, "archive", archive.GenesisFile), genesis); err != nil {
		return err
	}
	if err := d.startProviders(memberFlags...); err != nil {
		return err
	}
	for _, p := range d.auditors {
		err := d.start(p, "auditor", "--genesis", archive.GenesisFile, "--key", "keys/"+p.name+".key", "--data-dir", p.name,
			"--listen", p.addr, "--peer-listen", p.peer, "--allow", loopback, "--keep", "1h")
		if err != nil {
			return err
		}
	}
	if err := d.awaitUp(d.auditors); err != nil {
		return err
	}
	if err := d.show("archive", "submit"); err != nil {
		return err
	}
	g, err := mesh.LoadGenesis(genesis)
	if err != nil {
		return err
	}
	d.client, err = client.New(g, client.Options{StateDir: filepath.Join(d.dir, stateDir)})
	return err
}
