// Package rig gives a laboratory run the parts that use only the auditmesh program's commands and its HTTP API:
// the founding, providers and clients of a real run, and the outsider of a watched one.
package rig

import (
	"bytes"
	"crypto/rand"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/auditmesh/auditmesh/history/format"
	"github.com/auditmesh/auditmesh/history/record"
	"github.com/auditmesh/auditmesh/internal/lab/scenario"
	"github.com/auditmesh/auditmesh/internal/lab/world"
	"github.com/auditmesh/auditmesh/internal/system/userconfig"
)

const (
	peerPort     = 7400
	clientPort   = 7401
	hostilePort  = 7410
	pulsePort    = 7420
	providerPort = 7500 // plus the provider's ID: the proxy in front of it
	daemonPort   = 9500 // plus the provider's ID: the daemon, on loopback
)

// Setup is what all machines of a real run share. It lives in one folder, with the keys and the items.
type Setup struct {
	*world.World
	Run record.Run

	product, dir string
	genesis      *format.Genesis
}

// setupFile holds the Run, and genesisFile is where the archive puts the genesis.
const (
	setupFile   = "setup.json"
	genesisFile = "archive/genesis.json"
)

// GenesisFile returns the path of the genesis in a setup folder.
func GenesisFile(setup string) string { return filepath.Join(setup, genesisFile) }

func (s *Setup) path(name string, args ...any) string {
	return filepath.Join(s.dir, fmt.Sprintf(name, args...))
}

// Found makes keys, items and a genesis in the plan's setup folder, as an archive would. The folder
// must be new. Unless the plan has a start, the first epoch begins after the warm-up.
func Found(w *world.World, plan world.Plan) error {
	s, dir, start := &Setup{World: w, product: plan.Product, dir: plan.Setup}, plan.Setup, w.Warmup.String()
	if !plan.Start.IsZero() {
		start = plan.Start.Format(time.RFC3339)
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(dir), 0o755), os.Mkdir(dir, 0o755), os.Mkdir(s.path("files"), 0o755)); err != nil {
		return err
	}
	files, err := s.makeFiles()
	if err != nil {
		return err
	}
	for id := range s.Providers {
		if err := os.Mkdir(s.path("files-%s", providerName(id)), 0o755); err != nil {
			return err
		}
	}
	if err := s.auditmesh(s.memberCommands()...); err != nil {
		return err
	}
	if err := s.place(files); err != nil {
		return err
	}
	found := []string{"archive", "found", "--name", "history", "--test", "--start", start, "--slots", strconv.Itoa(s.Slots),
		"--epoch", s.Epoch.String(), "--grace", s.Schedule.Grace().String()}
	for name, value := range s.Params {
		found = append(found, "--param", fmt.Sprint(name, "=", value))
	}
	if err := s.auditmesh([]string{"archive", "inventory", "inventory.csv"}, found); err != nil {
		return err
	}
	return s.save()
}

func (s *Setup) save() (err error) {
	s.Run.Version, s.Run.Epochs = record.Version, s.Epochs
	if s.Run.Genesis, err = os.ReadFile(s.path(genesisFile)); err != nil {
		return err
	}
	file, err := json.Marshal(s.Run)
	return errors.Join(err, os.WriteFile(s.path(setupFile), file, 0o644), os.WriteFile(s.path("job.wasm"), []byte(jobModule), 0o644))
}

func (s *Setup) auditmesh(commands ...[]string) error {
	for _, args := range commands {
		cmd := exec.Command(s.product, args...)
		cmd.Dir, cmd.Env = s.dir, append(os.Environ(), s.configEnv())
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("auditmesh %v: %w: %s", args, err, output)
		}
	}
	return nil
}

// configEnv keeps the archive's secrets in the setup folder, which every machine has, and out of the user's own.
func (s *Setup) configEnv() string { return userconfig.Variable + "=" + s.path("config") }

func auditorName(seat int) string { return fmt.Sprintf("a%03d", seat) }
func providerName(id int) string  { return fmt.Sprintf("p%03d", id) }

func (s *Setup) machineOf(provider int) int { return s.Auditors + provider%scenario.ProviderMachines }

// newKey is added to an auditor's name for the files of its second key.
const newKey = "-new"

func (s *Setup) memberCommands() (commands [][]string) {
	start := []string{"archive", "init"}
	member := func(founder bool, role, name, file string, args ...string) {
		if commands = append(commands, append([]string{"keys", role, "--name", name, "--out", file}, args...)); founder {
			start = append(start, file+".json")
		}
	}
	for i, host := range s.Hosts.Auditors {
		name, args := auditorName(i), []string{"--peer", fmt.Sprint(host, ":", peerPort), "--url", fmt.Sprint("http://", host, ":", clientPort)}
		if member(i < s.Auditors-s.SpareAuditors, "auditor", name, name, args...); s.rekeys(i) {
			member(false, "auditor", name, name+newKey, args...)
		}
		s.Run.Auditors = append(s.Run.Auditors, name)
	}
	for id := range s.Providers {
		name, url := providerName(id), fmt.Sprint("http://", s.Machine(s.machineOf(id)), ":", providerPort+id)
		member(id < s.Providers-s.SpareProviders, "provider", name, name, "--runs-jobs", "--url", url)
	}
	member(true, "client", "client", "client")
	return append(commands, start, []string{"provider", "hash", "files", "--dir", "hashed", "--name", "any", "--inventory", "hashes.csv"})
}

// makeFiles writes the items. Their sizes differ, which is how place tells them apart.
func (s *Setup) makeFiles() (bySize map[string][]byte, err error) {
	bySize = map[string][]byte{}
	for i := range s.Items {
		data := make([]byte, 1000+61*i)
		rand.Read(data)
		bySize[strconv.Itoa(len(data))] = data
		err = errors.Join(err, os.WriteFile(s.path("files/%d", i), data, 0o644))
	}
	return bySize, err
}

// place gives each item to its holders, and writes the inventory.
func (s *Setup) place(bySize map[string][]byte) error {
	hashes, err := os.ReadFile(s.path("hashes.csv"))
	if err != nil {
		return err
	}
	rows, err := csv.NewReader(bytes.NewReader(hashes)).ReadAll()
	if err != nil {
		return err
	}
	inventory := []byte("hash,size,provider\n")
	s.Run.Items = map[string]record.Item{}
	for i, row := range rows[1:] {
		id, data := row[0], bySize[row[1]]
		item := record.Item{Size: len(data), Job: record.Digest(data[:jobBytes])}
		for k := range s.Copies {
			holder := (i + k) % (s.Providers - s.SpareProviders)
			item.Holders = append(item.Holders, holder)
			if err := os.WriteFile(s.path("files-%s/%s", providerName(holder), id), data, 0o644); err != nil {
				return err
			}
			inventory = fmt.Appendf(inventory, "%s,%d,%s\n", id, len(data), providerName(holder))
		}
		s.Run.Items[id] = item
	}
	return errors.Join(os.WriteFile(s.path("inventory.csv"), inventory, 0o644), os.RemoveAll(s.path("hashed")), os.RemoveAll(s.path("files")))
}

// jobModule is a WASI program that copies the first jobBytes of its input to its output.
const (
	jobBytes  = 48
	jobModule = "\x00asm\x01\x00\x00\x00" +
		"\x01\x0c\x02\x60\x04\x7f\x7f\x7f\x7f\x01\x7f\x60\x00\x00" + // types: a WASI call, and _start
		"\x02\x44\x02\x16wasi_snapshot_preview1\x07fd_read\x00\x00\x16wasi_snapshot_preview1\x08fd_write\x00\x00" +
		"\x03\x02\x01\x01\x05\x03\x01\x00\x01" + // one function, and one page of memory
		"\x07\x13\x02\x06memory\x02\x00\x06_start\x00\x02" +
		"\x0a\x1a\x01\x18\x00" +
		"\x41\x00\x41\x00\x41\x01\x41\x08\x10\x00\x1a" + // fd_read(0, vector, 1, 8)
		"\x41\x01\x41\x00\x41\x01\x41\x08\x10\x01\x1a\x0b" + // fd_write(1, vector, 1, 8)
		"\x0b\x0e\x01\x00\x41\x00\x0b\x08\x10\x00\x00\x00\x30\x00\x00\x00" // the vector, at 0: jobBytes at 16
)
