//go:build e2e

package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
	"github.com/auditmesh/auditmesh/internal/member"
)

// A privateSite has the group "trial", of ada and bo, and its folder "ward". The root key is only in the file "phrase".
type privateSite struct {
	*site
	files map[string][]byte
	// secrets are the bytes, names and hashes of all that the folder has had.
	secrets [][]byte
}

const privateGenesis = "--genesis=archive/genesis.json"

func (s *privateSite) write(name string, data []byte) {
	s.check(os.MkdirAll(filepath.Dir(s.path("ward", name)), 0o755))
	s.check(os.WriteFile(s.path("ward", name), data, 0o640))
	s.files[name] = data
	s.secrets = append(s.secrets, []byte(filepath.Base(name)))
	if id, sum := content.ID(data), sha256.Sum256(data); len(data) > 0 {
		s.secrets = append(s.secrets, data[:24], data[len(data)-24:], id[:], []byte(id.String()), sum[:], []byte(hex.EncodeToString(sum[:])))
	}
}

// deposit imports the folder with its checksums, places it, and waits until a verdict has that.
func (s *privateSite) deposit(placeFlags ...string) {
	s.Helper()
	var sums strings.Builder
	for name, data := range s.files {
		fmt.Fprintf(&sums, "%x  %s\n", sha256.Sum256(data), name)
	}
	s.check(os.WriteFile(s.path("sums"), []byte(sums.String()), 0o600))
	s.run("archive", "import", "ward", "--private", "trial", "--member-key", "ada.key", "--manifest", "sums")
	s.run(append([]string{"archive", "place"}, placeFlags...)...)
	s.untilAdopted()
}

func (s *privateSite) untilAdopted() {
	s.Helper()
	change := s.newestChange("archive")
	s.until(fmt.Sprint("a verdict has change ", change), func(v *client.Verdict, _ *client.Table) bool { return v.CatalogVersion() >= change })
}

// commandElsewhere returns a command that runs in a folder with no archive.
func (s *privateSite) commandElsewhere(args ...string) *exec.Cmd {
	cmd := s.command(append(args, "--genesis", s.path("archive/genesis.json"))...)
	cmd.Dir = s.TempDir()
	return cmd
}

func (s *privateSite) elsewhere(args ...string) string {
	s.Helper()
	var said strings.Builder
	cmd := s.commandElsewhere(args...)
	cmd.Stderr = &said
	out, err := cmd.Output()
	if err != nil {
		s.Fatalf("%v: %v\n%s%s", args, err, out, &said)
	}
	return string(out)
}

func (s *privateSite) refusedElsewhere(why string, args ...string) {
	s.Helper()
	if out, err := s.commandElsewhere(args...).CombinedOutput(); err == nil || !strings.Contains(string(out), why) {
		s.Errorf("%v gives %v, want a refusal with %q:\n%s", args, err, why, out)
	}
}

func (s *privateSite) wantRestored(target string) {
	s.Helper()
	found := 0
	s.check(filepath.WalkDir(s.path(target), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			found++
			if name := must(filepath.Rel(s.path(target), path)); !bytes.Equal(must(os.ReadFile(path)), s.files[name]) || must(entry.Info()).Mode() != 0o640 {
				s.Errorf("%s has other bytes or permissions", path)
			}
		}
		return err
	}))
	if found != len(s.files) {
		s.Errorf("%s has %d files, want %d", target, found, len(s.files))
	}
}

func (s *privateSite) wantNoSecretsIn(paths ...string) {
	s.Helper()
	for _, secret := range s.secrets {
		if files := s.filesWith(secret, paths...); len(files) > 0 {
			s.Errorf("%q is in %v", secret, files)
		}
	}
}

// wantPagesAgree lists a member's names, which are private and published, in many ways and in pages of two.
func (s *privateSite) wantPagesAgree(reader *member.Reader) {
	var all []string
	for name := range s.files {
		all = append(all, "trial/ward/"+name, "ward/"+name)
	}
	for _, prefix := range []string{"", "t", "trial/", "trial/wa", "trial/ward/", "trial/ward/scans", "ward/", "x"} {
		for _, how := range []client.ListOptions{{}, {Recursive: true}, {Delimiter: "-"}} {
			var want, got []string
			for _, path := range all {
				rest, under := strings.CutPrefix(path, prefix)
				if name, _, cut := strings.Cut(rest, cmp.Or(how.Delimiter, "/")); cut && !how.Recursive {
					path = prefix + name + cmp.Or(how.Delimiter, "/")
				}
				if under {
					want = append(want, path)
				}
			}
			how.Prefix, how.Limit = prefix, 2
			for range len(all) {
				page := must(reader.List(s.Context(), how))
				for _, name := range page.Names {
					got = append(got, name.Path)
				}
				if how.After, how.Epoch = page.Next, page.Epoch; page.Next == "" {
					break
				}
			}
			if want = slices.Compact(slices.Sorted(slices.Values(want))); !slices.Equal(got, want) {
				s.Errorf("%+v lists %q, want %q", how, got, want)
			}
		}
	}
}

func TestAPrivateFolderIsReadByItsGroupAndIsOnNoOtherDisk(t *testing.T) {
	t.Parallel()
	s := &privateSite{site: newSiteOf(t, shape{providers: 5, copies: 2, files: 1, size: 20_000}, "--epoch", "2s"), files: map[string][]byte{}}
	s.check(must(archive.Open(s.path("archive"), "")).ForgetRoot())
	s.check(os.WriteFile(s.path("phrase"), []byte(s.phrase), 0o600))
	for _, name := range []string{"ada", "bo", "cy"} {
		s.run("keys", "member", "--name", name, "--out", name)
	}
	s.run("keys", "client", "--name", "lab", "--out", "lab")
	s.run("archive", "add", "lab.json", "--phrase-file", "phrase")
	s.refused("root key", "archive", "group", "create", "trial", "ada.json", "bo.json")
	s.run("archive", "group", "create", "trial", "ada.json", "bo.json", "--phrase-file", "phrase")
	const scan, list = "scans-of-2026/lung-of-hartmann.dcm", "patients-with-addresses.csv"
	s.write(scan, stripetest.Bytes(1, 700_000))
	s.write(list, bytes.Repeat([]byte("Hartmann,Lindenweg 4,first\n"), 300))
	s.write("empty-consent-form", nil)
	s.write("withdrawn-later/letter-of-refusal", []byte("I do not agree to take part in this trial."))
	s.refused("--member-key", "archive", "import", "ward", "--private", "trial")
	s.refused("in no group", "archive", "import", "ward", "--private", "trial", "--member-key", "cy.key")
	s.deposit()
	s.refused("--private trial", "archive", "import", "ward")
	s.refused("--end-embargo", "archive", "publish", "ward")

	// Members read, with the archive's folder or without.
	for name, data := range s.files {
		if s.elsewhere("get", "trial/ward/"+name, "--member-key", s.path("bo.key")) != string(data) || s.run("get", "ward/"+name, "--member-key", "bo.key") != string(data) {
			t.Errorf("%s has other bytes", name)
		}
	}
	if s.elsewhere("get", "trial/ward/"+scan, "--member-key", s.path("bo.key"), "--offset", "300000", "--length", "70000") != string(s.files[scan][300_000:370_000]) {
		t.Error("a range has other bytes")
	}
	if said := s.run("ls", "trial", "-r", privateGenesis, "--member-key", "bo.key"); strings.Count(said, "\n") != 4 || !strings.Contains(said, "700000  trial/ward/"+scan) {
		t.Errorf("a member lists:\n%s", said)
	}
	s.elsewhere("restore", "trial/ward", s.path("by-bo"), "--member-key", s.path("bo.key"))
	s.wantRestored("by-bo")
	s.refusedElsewhere("in no group", "get", "trial/ward/"+list, "--member-key", s.path("cy.key"))
	s.refused("not in the verdict", "get", "trial/ward/"+list, "--published", privateGenesis, "--member-key", "bo.key")
	s.refused("not in its group", "get", "ward/"+list, "--member-key", "cy.key")
	s.refused("nothing is published", "ls", privateGenesis)
	s.refused("--share-private", "gateway", privateGenesis, "--member-key", "ada.key", "--listen", ":0", "--s3-listen", "")
	s.start("gateway", ":7900", "gateway", privateGenesis, "--member-key", "ada.key", "--s3-listen", "")
	if !bytes.Equal(s.fetch("gateway", ":7900/files/trial/ward@1/"+scan, "bytes=650000-660000"), s.files[scan][650_000:660_001]) {
		t.Error("the gateway gives other bytes for a range")
	}

	// A new member reads the old files. A removed one reads no new ones, which go into a stripe.
	firstList := s.files[list]
	s.run("archive", "group", "add", "trial", "cy.json", "--phrase-file", "phrase")
	s.run("archive", "group", "remove", "trial", "bo", "--phrase-file", "phrase")
	s.write(list, bytes.Repeat([]byte("Okonkwo,Harbour Road 12,second\n"), 300))
	s.check(os.RemoveAll(s.path("ward/withdrawn-later")))
	delete(s.files, "withdrawn-later/letter-of-refusal")
	s.deposit("--code", "2-of-4", "--folder", "ward")
	s.elsewhere("restore", "trial/ward", s.path("by-cy"), "--member-key", s.path("cy.key"))
	s.wantRestored("by-cy")
	s.refusedElsewhere("in no group", "get", "trial/ward/"+list, "--member-key", s.path("bo.key"))
	s.until("the gateway has the new edition", func(*client.Verdict, *client.Table) bool {
		return s.status("http://"+s.host("gateway")+":7900/files/trial/ward@2/"+list) == http.StatusOK
	})
	if !bytes.Equal(s.fetch("gateway", ":7900/files/trial/ward@1/"+list, ""), firstList) || !bytes.Equal(s.fetch("gateway", ":7900/files/trial/ward@2/"+list, ""), s.files[list]) {
		t.Error("an edition has other bytes")
	}

	// A thief has the main working key, and the root has only its phrase.
	s.check(os.Link(s.path("archive/archive.key"), s.path("thief.key")))
	s.recoverAs("thief")
	s.check(os.WriteFile(s.path("thief-sees"), []byte(s.run(as("thief", "archive", "files", "--all", "--json")...)+s.run(as("thief", "archive", "snapshots", "--json")...)), 0o600))
	s.refused("root key", as("thief", "archive", "group", "add", "trial", "bo.json")...)
	s.refused("not restored", "restore", "ward", "by-thief", "--archive", "thief-folder")
	s.run("archive", "recover", privateGenesis, "--archive", "root-folder", "--phrase-file", "phrase")
	s.run("restore", s.path(), "by-root", "--archive", "root-folder", "--phrase-file", "phrase")
	s.wantRestored("by-root/ward")

	others := []string{"archive", "thief-folder", "thief-sees", "by-thief", "state"}
	for _, name := range []string{"a0", "a1", "a2", "a3", "p0", "p1", "p2", "p3", "p4"} {
		others = append(others, name, name+".log")
	}
	s.wantNoSecretsIn(others...)
	if len(s.filesWith(bytes.Repeat([]byte{0}, 20_000), others...)) < 2 || len(s.filesWith([]byte("-> auditmesh-private"), others[5:]...)) < 6 {
		t.Error("the search does not find the public file, or the encrypted ones")
	}
	if files := s.filesWith([]byte(s.path("ward")), others[5:]...); len(files) > 0 {
		t.Errorf("the folder's own path is in %v", files)
	}

	// The embargo ends. The earlier version stays closed.
	s.run("archive", "publish", "ward", "--end-embargo", "--member-key", "cy.key", "--reason", "the paper is out")
	s.untilAdopted()
	s.start("open", ":7900", "gateway", privateGenesis, "--s3-listen", "")
	for name, data := range s.files {
		if s.run("get", "ward/"+name, "--published", privateGenesis) != string(data) || !bytes.Equal(s.fetch("open", ":7900/files/ward/"+name, ""), data) {
			t.Errorf("after the embargo, %s has other bytes", name)
		}
	}
	if status := s.status("http://" + s.host("open") + ":7900/files/trial/ward@1/" + list); status != http.StatusNotFound {
		t.Errorf("a gateway with no key answers %d for a private path", status)
	}
	s.wantPagesAgree(member.NewReader(s.client, must(client.LoadKey(s.path("ada.key")))))
	s.check(os.WriteFile(s.path("count.wasm"), job.WordCount, 0o644))
	for _, input := range []string{"ward/" + list, strings.Fields(s.run("archive", "files", "ward/"+list, "--member-key", "ada.key"))[0]} {
		s.refused("imported as private", "job", "run", "count.wasm", input, privateGenesis, "--key", "lab.key")
	}
	if said := s.run("archive", "snapshots"); !regexp.MustCompile(`--end-embargo"?  \(signed by archive, \w+, in change \d+\)  reason: "the paper is out"`).MatchString(said) {
		t.Errorf("the snapshots are:\n%s", said)
	}
	s.giveDaemonsTheGenesis(5)
	s.withdraw(func(string) {}, "ward/"+list, "--reason", "consent", "--phrase-file", "phrase")
	s.untilAdopted()
	delete(s.files, list)
	s.elsewhere("restore", "trial/ward", s.path("by-ada"), "--member-key", s.path("ada.key"))
	s.wantRestored("by-ada")
	if said := s.run("ls", "-r", privateGenesis, "--member-key", "ada.key"); strings.Contains(said, list) || strings.Count(said, scan) != 2 {
		t.Errorf("after a takedown, a member lists:\n%s", said)
	}
	s.run("archive", "place")
	if left := must(filepath.Glob(s.path("archive/encrypted/files/*/*"))); len(left) > 0 {
		t.Errorf("the archive's folder still has %v", left)
	}

	// A folder that cannot know of a removal must not encrypt for the old members.
	s.write("later", []byte("a file that is imported after the removal"))
	s.check(os.CopyFS(s.path("other"), os.DirFS(s.path("archive"))))
	s.run("archive", "group", "remove", "trial", "cy", "--phrase-file", "phrase", "--archive", "other", "--archive-secret", "archive/archive.key")
	s.refused("out of date", "archive", "import", "ward", "--private", "trial", "--member-key", "ada.key", "--no-submit")
	s.kill("a0", "a1", "a2", "a3")
	s.refused("too few auditors", "archive", "import", "ward", "--private", "trial", "--member-key", "ada.key")
}
