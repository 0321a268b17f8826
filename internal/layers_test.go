// Package internal has no code, only the test of how its folders may import each other.
package internal

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/auditmesh/auditmesh/"

// The fixtures run real daemons for the tests of the archive, so they may import any layer, and only tests may import them.
var fixtures = []string{module + "internal/archive/archivetest", module + "internal/archive/packer/packertest"}

// layers lists the top folders from the bottom up. A package may import its own
// folder and those of lower layers.
var layers = [][]string{
	{"system", "history"}, {"mesh"}, {"format"}, {"access"}, {"job"},
	{"challenge"}, {"exchange"}, {"agree"}, {"score"}, {"publish"},
	{"archive", "auditor", "provider", "relay", "client"},
	{"gateway", "member", "upkeep"},
	{"cli", "lab"},
}

func folder(pkg string) string {
	name, _, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(pkg, module), "internal/"), "/")
	return name
}

func layer(pkg string) int {
	return slices.IndexFunc(layers, func(folders []string) bool { return slices.Contains(folders, folder(pkg)) })
}

func list(t *testing.T, args ...string) []string {
	t.Helper()
	out, err := exec.Command("go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSpace(string(out)), "\n")
}

func TestImportsRunDownwards(t *testing.T) {
	for _, line := range list(t, "-f", `{{.ImportPath}} {{join .Imports " "}}`, "./...", "../client/...", "../history/...") {
		pkg, imports, _ := strings.Cut(line, " ")
		if layer(pkg) < 0 && pkg != module+"internal" {
			t.Errorf("%s is in no layer", pkg)
		}
		if slices.Contains(fixtures, pkg) {
			continue
		}
		for imported := range strings.FieldsSeq(imports) {
			if slices.Contains(fixtures, imported) {
				t.Errorf("%s imports a fixture for tests", pkg)
			}
			if strings.HasPrefix(imported, module) && folder(imported) != folder(pkg) && layer(imported) >= layer(pkg) {
				t.Errorf("%s imports %s, which is not below it", pkg, imported)
			}
		}
	}
}

func TestTheJudgeSharesNoCodeWithTheProduct(t *testing.T) {
	product := list(t, "-deps", "-f", "{{if .Module}}{{.ImportPath}}{{end}}", "../cmd/auditmesh")
	for _, pkg := range list(t, "-deps", "-f", "{{if .Module}}{{.ImportPath}}{{end}}", "../history/...") {
		general := strings.HasPrefix(pkg, "golang.org/x/") || strings.Contains(pkg, "/cpuid/")
		if slices.Contains(product, pkg) && !general || strings.HasPrefix(pkg, module) && folder(pkg) != "history" {
			t.Errorf("the judge uses %s", pkg)
		}
	}
}

func TestTheClientImportsNoServer(t *testing.T) {
	servers := []string{"publish/serve", "system/crowd", "exchange/peer", "challenge/audit", "job/sandbox"}
	for _, pkg := range list(t, "-deps", "../client") {
		if slices.Contains(servers, strings.TrimPrefix(pkg, module+"internal/")) {
			t.Errorf("the client depends on %s", pkg)
		}
	}
}
