package jobbatch

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
)

func TestAJobListIsReadAsItWasSavedOrRefusedWithTheCause(t *testing.T) {
	want := []client.ItemID{{1}, {2}}
	for form, cause := range map[string]string{
		"hash,size\n%s,1\n%s,2\n":                "",
		"hash,size\r%s,1\r%s,2\r":                "",
		"sep=;\r\nhash;size\r\n%s;1\r\n%s;2":     "",
		"Items of May\nhash,size\n%s,1\n%s,2\n":  `"Items of May" is a title`,
		"size,hash\n1,%s\n2,%s\n":                "line 1: it begins with \"size\", and has the item's ID in a later column",
		"1,%s\n2,%s\n":                           "a later column",
		`[{"input":"%s"},{"input":"%s"}]`:        "a JSON array",
		"hash,size\r\n%s,1\r\n%s,2\r\ntotal,3\n": "line 4: ",
	} {
		path := filepath.Join(t.TempDir(), "list")
		if err := os.WriteFile(path, fmt.Appendf(nil, form, want[0], want[1]), 0o600); err != nil {
			t.Fatal(err)
		}
		got, err := ReadList(t.Context(), path, func(string) {})
		if cause == "" && !reflect.DeepEqual(got, []Entry{{Input: want[0]}, {Input: want[1]}}) || cause != "" && !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("%q gave %v, %v", form, got, err)
		}
	}
}

func TestALineOfAJobListMayHaveItsOwnArguments(t *testing.T) {
	id := client.ItemID{1}
	read := func(lines ...string) ([]Entry, error) {
		path := filepath.Join(t.TempDir(), "list")
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(strings.Join(lines, "\n"), "ID", id.String())), 0o600); err != nil {
			t.Fatal(err)
		}
		return ReadList(t.Context(), path, func(string) {})
	}
	got, err := read("ID", `{"input":"ID"}`, `{"input":"ID","args":["a b"]}`, ` {"args":["a","b"],"input":"ID"}`, `{"input":"ID","args":["a b"]}`, `{"input":"ID","args":[""]}`)
	if want := []Entry{{Input: id}, {Input: id, Args: []string{"a b"}}, {Input: id, Args: []string{"a", "b"}}, {Input: id, Args: []string{""}}}; !reflect.DeepEqual(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	for _, bad := range []string{`{"input":"ID","arg":["a"]}`, `{"args":["a"]}`, `{"input":"ID","args":[1]}`, `{"input":"ID"} x`, `{"input":"ID"`} {
		if _, err := read("ID", bad); !strings.Contains(fmt.Sprint(err), "line 2") {
			t.Errorf("%s gave %v", bad, err)
		}
	}
}

func TestEachListedFileGetsAJobThoughItsBytesAreAnothers(t *testing.T) {
	id := client.ItemID{1}
	for _, c := range []struct {
		list  string
		paths []string
		warns bool
	}{
		{"ID             2  /data/a\nID             2  /data/b c\nID             2  /data/b c\nID             2  /data/a\n", []string{"", "/data/b c"}, false},
		{"ID  a\r\nID  b\r\nID\r\n", []string{"", "b"}, false},
		{"hash,sample\nID,1\nID,2\n", []string{"", "2"}, false},
		{"hash,size,path\nID,2,a\nID,2,b\n", []string{"", "2,b"}, false},
		{"\"hash\";\"size\";\"provider\"\n\"ID\";2;north\n\"ID\";2;south\n", []string{""}, false},
		{"ID,2,north\nID,2,south\n", []string{""}, true},
		{"ID,2,north,false\nID,2,south,true\n", []string{""}, true},
		{"ID,2,north,false,\nID,2,south,false,\n", []string{""}, true},
		{"\"ID\";2;\"north\";FALSE;\n\"ID\";2;\"south\";FALSE;\n", []string{""}, true},
		{"hash,size,holder\nID,2,north\nID,2,south\n", []string{""}, false},
		{"ID,north\nID,south\n", []string{"", "south"}, true},
		{"ID,2,data/a\nID,2,data/b\n", []string{"", "2,data/b"}, false},
	} {
		path, warned := filepath.Join(t.TempDir(), "list"), false
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(c.list, "ID", id.String())), 0o600); err != nil {
			t.Fatal(err)
		}
		var want []Entry
		for _, path := range c.paths {
			want = append(want, Entry{Input: id, Path: path})
		}
		if got, err := ReadList(t.Context(), path, func(string) { warned = true }); !reflect.DeepEqual(got, want) || warned != c.warns {
			t.Errorf("%q gives %+v, a warning %v, and %v", c.list, got, warned, err)
		}
	}
}

func TestListsInAnyOrderNeverGiveMoreJobsThanFiles(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "list"), rand.New(rand.NewPCG(1, 2))
	for range 50 {
		files, jobs := map[int]bool{}, map[string]bool{}
		for range 4 { // The batch goes on with another list each time.
			var text []byte
			listed := random.Perm(4)[random.IntN(4):]
			for _, file := range listed {
				text, files[file] = fmt.Appendf(text, "%s  %12d  data/%d\n", client.ItemID{1}, 2, file), true
			}
			noError(t, os.WriteFile(path, text, 0o600))
			list, err := ReadList(t.Context(), path, func(string) {})
			for _, e := range list {
				jobs[e.name()] = true
			}
			if len(list) != len(listed) || len(jobs) > len(files) {
				t.Fatalf("the files %v give %+v, and the %d files so far have %d jobs: %v", listed, list, len(files), len(jobs), err)
			}
		}
	}
}
