//go:build e2e && linux && amd64

package windows

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

// The names of the archive's files: those that Windows can hold, and those that it would take for something else.
var (
	fitNames   = []string{"film.bin", "größe/notes.txt", strings.Repeat("long-folder-name/", 20) + "deep.txt"}
	unfitNames = []string{"CON", "aux.txt", "dot.", "stream:name", `..\outside`, `back\slash`}
)

// A volunteer is a mesh of four Linux auditors, whose only provider runs on Windows and has its store on a drive of its own.
type volunteer struct {
	*site
	drive, listen, metrics string
	end                    func(os.Signal) int
	client                 *client.Client
	film                   client.ItemID
}

func TestAWindowsProviderAndClientTakePartInALinuxMesh(t *testing.T) {
	t.Parallel()
	v := found(t, "q:")
	v.takesUploads()
	v.passes("attic")
	v.isKilledAndPassesAgain()
	v.servesTheWindowsClient()
	v.servesTheWindowsGateway()
	v.restoresOnlyTheNamesThatWindowsCanHold()
	v.losesNothingWithItsDriveLetter()
	v.hashesChecksAndPrunes()
}

func TestAWindowsProviderJoinsAndRunsAsAService(t *testing.T) {
	t.Parallel()
	v := found(t, "r:")
	v.takesUploads()
	v.runsAsAService()
	v.joinsByInvitationAndServesFromItsFolderAlone()
}

func found(t *testing.T, drive string) *volunteer {
	s := &site{t: t, dir: t.TempDir()}
	v := &volunteer{site: s, drive: drive, listen: s.address(), metrics: s.address()}
	var listen, peer [4]string
	for i := range listen {
		listen[i], peer[i] = s.address(), s.address()
		s.run(s.linux("keys auditor --name a%d --out a%[1]d --url http://%s --peer %s", i, listen[i], peer[i]))
	}
	s.run(s.windows("keys provider --name attic --out attic --url http://%s", v.listen))
	s.run(s.linux("archive init a0.json a1.json a2.json a3.json attic.json"))
	s.run(s.linux("archive found --name mixed --test --epoch 3s --slots 3 --param min_runs=8"))
	for i := range listen {
		s.start(listen[i], s.linux("auditor --key a%d.key --data-dir a%[1]d --listen %s --peer-listen %s", i, listen[i], peer[i]))
	}
	genesis, err := client.LoadGenesis(s.path("archive/genesis.json"))
	check(t, err)
	v.client, err = client.New(genesis, client.Options{StateDir: t.TempDir(), Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
	check(t, err)

	// This is how Windows PowerShell writes a file.
	config := fmt.Appendf(nil, "dir: %s\\items\r\nkey: attic.key\r\nlisten: %s\r\nmetrics: %s\r\nmin-free: 1MB\r\n", drive, v.listen, v.metrics)
	config, err = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(config)
	check(t, errors.Join(err, os.Mkdir(s.path("drive"), 0o755)))
	s.write("provider.yaml", config)
	v.plugIn("drive")
	return v
}

func (v *volunteer) plugIn(folder string) {
	v.unplug()
	check(v.t, os.Symlink(v.path(folder), home+"/dosdevices/"+v.drive))
}

func (v *volunteer) unplug() { check(v.t, os.RemoveAll(home+"/dosdevices/"+v.drive)) }

func (v *volunteer) serve() {
	v.end = v.start(v.metrics, v.windows("provider serve --config provider.yaml"))
}

// passes waits for a provider to pass an epoch that begins after now.
func (v *volunteer) passes(name string) {
	v.t.Helper()
	now, _, _ := v.client.Genesis().Schedule.At(time.Now())
	v.eventually("the provider passes", func() bool {
		verdict, err := v.client.Latest(v.t.Context())
		if err != nil || verdict.Epoch <= now {
			return false
		}
		row, err := verdict.ProviderNamed(v.t.Context(), name)
		return err == nil && row.Standing == client.Passing
	})
}

// read returns the status with which the provider answers a read of an item.
func (v *volunteer) read(id client.ItemID) int {
	return status(v.listen, string(content.AppendRead(nil, id, content.Range{Length: 1})[1:]))
}

func (v *volunteer) takesUploads() {
	for i, name := range slices.Concat(fitNames, unfitNames, []string{"twin", "TWIN", "twins/a", "TWINS/a"}) {
		data := bytes.Repeat([]byte(rand.Text()), 200_000>>i)
		if v.write("files/"+name, data); i == 0 {
			v.film = content.ID(data)
		}
	}
	v.serve()
	v.run(v.linux("archive import files"))
	v.run(v.linux("archive place --copies 1"))
	v.run(v.linux("archive publish files"))
}

func (v *volunteer) isKilledAndPassesAgain() {
	v.end(os.Kill)
	v.serve()
	v.passes("attic")
}

func (v *volunteer) servesTheWindowsClient() {
	v.run(v.windows("get %v -o got.bin", v.film))
	v.expectSame("got.bin", "files/film.bin")
	v.run(v.windows(`get files/%s --published -o .\GOT.bin`, fitNames[1]))
	v.expect(1, "device", v.windows("get %v -o con.bin", v.film))
	v.expect(1, "forbids", v.windows("get %v -o got.bin:stream", v.film))
	v.expect(0, "film.bin", v.windows("ls files"))
	v.expect(0, "recomputed", v.windows("verify"))
	v.run(v.windows("mirror mirror"))
	v.expect(1, "does not run on Windows", v.windows("auditor"))
	v.expect(1, "does not run on Windows", v.windows("archive import files"))
}

func (v *volunteer) servesTheWindowsGateway() {
	gateway := v.address()
	end := v.start(gateway, v.windows("gateway --listen %s --s3-listen=", gateway))
	defer end(os.Interrupt)
	answer, err := http.Get("http://" + gateway + "/files/files/film.bin")
	check(v.t, err)
	defer answer.Body.Close()
	film, err := io.ReadAll(answer.Body)
	check(v.t, err)
	v.write("got.bin", film)
	v.expectSame("got.bin", "files/film.bin")
}

func (v *volunteer) restoresOnlyTheNamesThatWindowsCanHold() {
	refused := fmt.Sprintf("%d paths were not restored", len(unfitNames)+3) // and twin, twins and twins/a
	v.expect(1, refused, v.windows("restore %s restored --parallel 1", v.path("files")))
	v.expect(1, refused, v.windows("restore %s restored --overwrite", v.path("files")))
	for _, name := range append(fitNames, "TWIN", "TWINS/a") {
		v.expectSame("restored/"+name, "files/"+name)
	}
	if entries, err := os.ReadDir(v.path("restored")); len(entries) != len(fitNames)+2 {
		v.t.Errorf("the target has %v: %v", entries, err)
	}
}

func (v *volunteer) losesNothingWithItsDriveLetter() {
	expect := func(when string, want int) {
		if got := v.read(v.film); got != want {
			v.t.Fatalf("%s, a read gives status %d, want %d", when, got, want)
		}
	}
	v.unplug()
	expect("without the drive", http.StatusServiceUnavailable)
	v.expect(1, "opening the store", v.windows("provider serve --config provider.yaml"))
	v.plugIn("restored")
	expect("with another disk under its letter", http.StatusServiceUnavailable)
	v.plugIn("drive")
	expect("with the drive back", http.StatusOK)
}

func (v *volunteer) hashesChecksAndPrunes() {
	own := bytes.Repeat([]byte(rand.Text()), 10_000)
	v.write("drive/own/film.bin", own)
	v.expect(0, "254 KiB had to be read", v.windows(`provider hash q:\OWN --dir Q:\items --name attic`))
	v.expect(0, "0 B had to be read", v.windows(`provider hash q:\OWN --dir Q:\items --name attic`))
	if got := v.read(content.ID(own)); got != http.StatusOK {
		v.t.Errorf("a read of a hashed file gives status %d", got)
	}
	check(v.t, os.Remove(v.path("drive/own/film.bin")))
	if got := v.read(content.ID(own)); got != http.StatusNotFound {
		v.t.Errorf("a read of a deleted file gives status %d", got)
	}
	v.passes("attic")
	v.expect(0, "No problems", v.windows("provider check attic"))
	v.run(v.linux("archive unpublish files"))
	v.run(v.linux("archive drop %v", v.film))
	v.eventually("prune deletes the dropped item", func() bool {
		_ = v.windows("provider prune attic --config provider.yaml --keep 0").Run() // it may refuse until the change is in force
		return v.read(v.film) == http.StatusNotFound
	})
	v.run(v.windows("mirror mirror"))
}

func (v *volunteer) runsAsAService() {
	if code := v.end(os.Interrupt); code != 0 { // Wine turns that into Ctrl-C
		v.t.Errorf("Ctrl-C ended the daemon with code %d", code)
	}
	v.expect(0, "is running", v.windows("provider service install --config provider.yaml"))
	v.eventually("the service is ready", func() bool { return status(v.metrics, "readyz") == http.StatusOK })
}

func (v *volunteer) joinsByInvitationAndServesFromItsFolderAlone() {
	reception, repair := v.address(), v.address()
	v.start(reception, v.linux("reception --listen %s", reception))
	v.run(v.linux("archive policy --reception http://%s", reception))
	v.start(repair, v.linux("repair --follow --copies 2 --metrics %s", repair))
	var issued struct{ Details struct{ Invitation string } }
	out, err := v.linux("archive invite --json").Output()
	check(v.t, errors.Join(err, json.Unmarshal(out, &issued)))

	v.listen = v.address()
	end := v.start(v.listen, v.windows(`provider join %s --dir R:\joined --name cellar --capacity 1GB --min-free 1MB --listen %s`, issued.Details.Invitation, v.listen))
	v.passes("cellar")
	end(os.Interrupt)
	install := v.windows(`provider service install --dir R:\joined`) // in place of the one that is running
	install.Env = append(install.Env, "AUDITMESH_GENESIS=", "AUDITMESH_ALLOW=")
	v.expect(0, "is running", install)
	v.passes("cellar")
	v.run(v.windows("provider service uninstall"))
	log, err := os.ReadFile(home + "/drive_c/Program Files/auditmesh-provider/log/service.log")
	if v.read(v.film) != 0 || bytes.Count(log, []byte(`"msg":"stopped"`)) != 2 {
		v.t.Errorf("the service did not stop cleanly twice: %v\n%s", err, log)
	}
}
