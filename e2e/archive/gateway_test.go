//go:build e2e

package archive

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/parquet-go/parquet-go"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
)

var manyNames = flag.Int("names", 2500, "files in the large folder that is listed through the gateway")

// Debian's programs, which others on the PATH may hide.
const aws, python = "/usr/bin/aws", "/usr/bin/python3"

func noise(n int) []byte {
	data := make([]byte, n)
	must(rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(data))
	return data
}

// oddFiles has names that need escaping, and names whose byte order is not that of a tree.
func oddFiles() map[string][]byte {
	files := map[string][]byte{"empty": {}, "a/empty too": {}, "large": noise(40 << 20)}
	for _, name := range []string{"a.txt", "a/b", "a0", "one + two", "100%41", "what?#&=;", "<b>'\".html", "日本語/é.txt", "deep/er/still/ x ", `back\slash`, "--flag"} {
		files[name] = []byte("this is " + name)
	}
	return files
}

// A gatewaySite is a site with a gateway, which has only the genesis.
type gatewaySite struct {
	*site
	plain, s3 string
}

func newGatewaySite(t *testing.T, copies int, folders map[string]map[string][]byte) *gatewaySite {
	s := &gatewaySite{site: newSiteOf(t, shape{providers: 4, copies: copies, files: 8, size: 1000})}
	host := s.host("gateway")
	s.plain, s.s3 = "http://"+host+":7900", "http://"+host+":7901"
	s.start("gateway", ":7900", "gateway", "--genesis", "archive/genesis.json", "--state", "gateway", "--s3-listen", host+":7901")
	for folder, files := range folders {
		for name, data := range files {
			s.check(os.MkdirAll(filepath.Dir(s.path(folder, name)), 0o755))
			s.check(os.WriteFile(s.path(folder, name), data, 0o644))
		}
		s.run("archive", "import", folder)
		s.run("archive", "place")
		s.run("archive", "publish", folder)
	}
	s.until("the gateway lists the folders", func(*client.Verdict, *client.Table) bool {
		listing, _ := s.tool("curl", "-sf", s.plain+"/files/?format=jsonl").Output()
		return bytes.Count(listing, []byte("\n")) == len(folders)
	})
	return s
}

// tool prepares another program, with dummy credentials and none of the user's settings. Its rclone remote is "mesh".
func (s *gatewaySite) tool(program string, args ...string) *exec.Cmd {
	if program == aws {
		args = append([]string{"--endpoint-url", s.s3}, args...)
	}
	cmd := exec.CommandContext(s.Context(), program, args...)
	cmd.Dir = s.dir
	cmd.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + s.dir, "LANG=C.UTF-8",
		"AWS_ACCESS_KEY_ID=any", "AWS_SECRET_ACCESS_KEY=any", "AWS_DEFAULT_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
		"RCLONE_CONFIG_MESH_TYPE=s3", "RCLONE_CONFIG_MESH_PROVIDER=Other", "RCLONE_CONFIG_MESH_ENDPOINT=" + s.s3,
		"RCLONE_CONFIG_MESH_LIST_URL_ENCODE=true", "RCLONE_CONFIG_MESH_ACCESS_KEY_ID=any", "RCLONE_CONFIG_MESH_SECRET_ACCESS_KEY=any",
	}
	return cmd
}

func (s *gatewaySite) use(program string, args ...string) string {
	s.Helper()
	var stderr bytes.Buffer
	cmd, began := s.tool(program, args...), time.Now()
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		s.Fatalf("%s: %v\n%.2000s%s", cmd, err, out, stderr.Bytes())
	}
	s.Logf("%v: %.120q", time.Since(began).Round(time.Millisecond), cmd.String())
	return string(out)
}

func (s *gatewaySite) wantFiles(folder string, want map[string][]byte) {
	s.Helper()
	got := map[string][]byte{}
	s.check(filepath.WalkDir(s.path(folder), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			got[must(filepath.Rel(s.path(folder), path))], err = os.ReadFile(path)
		}
		return err
	}))
	if !maps.EqualFunc(got, want, bytes.Equal) {
		s.Fatalf("%s differs in its bytes or names: %q, want %q", folder, slices.Sorted(maps.Keys(got)), slices.Sorted(maps.Keys(want)))
	}
}

const botoScript = `
import boto3, botocore, sys
s3 = boto3.client("s3", endpoint_url=sys.argv[1])
print([b["Name"] for b in s3.list_buckets()["Buckets"]])
for call in "list_objects", "list_objects_v2":
    pages = s3.get_paginator(call).paginate
    print([e.get("Key") or e["Prefix"] for p in pages(Bucket="odd", Prefix="a", Delimiter="/", PaginationConfig={"PageSize": 1})
        for e in p.get("Contents", []) + p.get("CommonPrefixes", [])])
    assert [o["Key"] for p in pages(Bucket="many") for o in p["Contents"]] == sorted(f"n+ {i}" for i in range(int(sys.argv[2])))
print(s3.get_object(Bucket="odd", Key="one + two", Range="bytes=-3")["Body"].read(), s3.head_object(Bucket="odd", Key="empty")["ContentLength"])
for call in s3.get_object, s3.put_object, s3.get_object_acl:
    try:
        call(Bucket="odd", Key="none")
    except botocore.exceptions.ClientError as e:
        print(e.response["Error"]["Code"])
`

func TestCommonToolsReadThroughTheGateway(t *testing.T) {
	t.Parallel()
	odd, many := oddFiles(), map[string][]byte{}
	odd["new\nline\x01"], odd["table.parquet"] = []byte("control"), parquetTable()
	for i := range *manyNames {
		many[fmt.Sprint("n+ ", i)] = []byte{byte(i % 10)}
	}
	s := newGatewaySite(t, 2, map[string]map[string][]byte{"odd": odd, "many": many})

	if got := s.use("curl", "-sf", s.plain+"/items/"+content.ID(odd["a0"]).String(), s.plain+"/files/odd/100%2541"); got != "this is a0this is 100%41" {
		t.Errorf("curl gave %q", got)
	}
	s.check(os.WriteFile(s.path("resumed"), odd["large"][:12345], 0o644))
	s.use("curl", "-sf", "-C", "-", "-o", "resumed", s.plain+"/files/odd/large")
	if !bytes.Equal(must(os.ReadFile(s.path("resumed"))), odd["large"]) {
		t.Error("curl resumed with wrong bytes")
	}
	for _, command := range [][]string{{"curl", "-sf", s.plain + "/files/many/?format=jsonl"}, {"rclone", "lsf", "mesh:many"}, {aws, "s3", "ls", "s3://many"}} {
		if lines := strings.Count(s.use(command[0], command[1:]...), "\n"); lines != len(many) {
			t.Errorf("%s listed %d of %d files", command[0], lines, len(many))
		}
	}
	s.use(aws, "s3", "sync", "s3://odd", "by-aws")
	s.wantFiles("by-aws", odd)
	s.use("rclone", "check", "--download", "mesh:odd", "odd")
	want := "['many', 'odd']\n" + strings.Repeat("['a.txt', 'a/', 'a0']\n", 2) + "b'two' 0\nNoSuchKey\nMethodNotAllowed\nNotImplemented\n"
	if got := s.use(python, "-c", botoScript, s.s3, fmt.Sprint(len(many))); got != want {
		t.Errorf("boto3 gave:\n%s", got)
	}
	if sum, read := s.sumColumn("odd", "table.parquet"); sum != parquetRows*(parquetRows-1)/2 || read > int64(len(odd["table.parquet"]))/10 {
		t.Errorf("the column adds up to %d, and took %d bytes", sum, read)
	}
}

const parquetRows = 5000

func parquetTable() []byte {
	type row struct {
		Number  int64
		Payload []byte
	}
	var rows []row
	for payload := range slices.Chunk(noise(parquetRows*1000), 1000) {
		rows = append(rows, row{int64(len(rows)), payload})
	}
	var file bytes.Buffer
	must(0, parquet.Write(&file, rows, parquet.MaxRowsPerRowGroup(1000)))
	return file.Bytes()
}

type countingReader struct {
	io.ReaderAt
	bytes atomic.Int64
}

func (c *countingReader) ReadAt(p []byte, offset int64) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.ReaderAt.ReadAt(p, offset)
}

// sumColumn reads the first column of a Parquet file in ranges, with MinIO's S3 client.
func (s *gatewaySite) sumColumn(bucket, key string) (sum, bytesRead int64) {
	s3 := must(minio.New(strings.TrimPrefix(s.s3, "http://"), &minio.Options{Creds: credentials.NewStaticV4("any", "any", "")}))
	object := must(s3.GetObject(s.Context(), bucket, key, minio.GetObjectOptions{}))
	defer object.Close()
	counted := &countingReader{ReaderAt: object}
	for _, row := range must(parquet.Read[struct{ Number int64 }](counted, must(object.Stat()).Size)) {
		sum += row.Number
	}
	return sum, counted.bytes.Load()
}

// begin asks for a file, and leaves the answer unread.
func (s *gatewaySite) begin(path string) io.Reader {
	answer, err := http.Get(s.plain + "/files/" + path)
	s.check(err)
	s.Cleanup(func() { answer.Body.Close() })
	return answer.Body
}

func TestRcloneSyncsAFolderWhileProvidersDieAndDeletesNothingOnceAllAreDead(t *testing.T) {
	t.Parallel()
	files, other := oddFiles(), noise(64<<20+1)
	for i := range 200 {
		files[fmt.Sprintf("more/%d/%d", i%7, i)] = noise(1 + 1000*i)
	}
	s := newGatewaySite(t, 3, map[string]map[string][]byte{"data": files, "other": {"large": other}})
	// Under another name, rclone stands for any tool that follows the links of the listings.
	s.use("rclone", "copy", "--user-agent", "crawler", "--http-url", s.plain+"/files/data/", ":http:", "by-http")
	s.wantFiles("by-http", files)
	// A new gateway without a cache has to fetch each byte from the providers that are left.
	s.kill("gateway")
	s.start("gateway", ":7900", "gateway", "--genesis", "archive/genesis.json", "--state", "gateway", "--s3-listen", strings.TrimPrefix(s.s3, "http://"), "--cache", "0")

	var said bytes.Buffer
	sync, underWay := s.tool("rclone", "sync", "mesh:data", "copy", "--bwlimit", "15M", "--retries", "1", "--low-level-retries", "1"), s.begin("other/large")
	sync.Stderr = &said
	s.check(sync.Start())
	for deadline := time.Now().Add(patience); len(must(filepath.Glob(s.path("copy", "large*")))) == 0 && time.Now().Before(deadline); {
		time.Sleep(5 * time.Millisecond)
	}
	s.kill("p0", "p1")
	if err := sync.Wait(); err != nil {
		t.Fatalf("rclone: %v\n%s", err, &said)
	}
	s.wantFiles("copy", files)
	if got, err := io.ReadAll(underWay); err != nil || !bytes.Equal(got, other) {
		t.Errorf("a read that was under way gave %d bytes, %v", len(got), err)
	}

	underWay = s.begin("other/large")
	s.kill("p2", "p3")
	if got, err := io.ReadAll(underWay); err == nil || !bytes.HasPrefix(other, got) {
		t.Errorf("with no holder left, a read gave %d bytes, %v", len(got), err)
	}
	status := func(url string) string { return s.use("curl", "-s", "-o", "answer", "-w", "%{http_code}", url) }
	if got := status(s.s3 + "/data/a0"); got != "503" {
		t.Errorf("with no holder left, a file has status %s", got)
	}

	s.kill("a0", "a1", "a2", "a3")
	for deadline := time.Now().Add(patience); status(s.plain+"/readyz") == "200" && time.Now().Before(deadline); {
		time.Sleep(time.Second)
	}
	if got := status(s.s3 + "/data/published-since"); got != "503" {
		t.Errorf("with no auditor left, an unknown name has status %s", got)
	}
	if out, err := s.tool("rclone", "sync", "mesh:data", "copy", "--retries", "1", "--low-level-retries", "1").CombinedOutput(); err == nil {
		t.Errorf("with no auditor left, rclone succeeded: %s", out)
	}
	s.wantFiles("copy", files)
}
