//go:build e2e

package archive

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/format/content"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/format/stripe/stripetest"
)

// The files have no whole copy, and half of their stripe's holders are down. The only provider that runs jobs has no shard.
func TestEveryReaderUsesAStripeWithHoldersDown(t *testing.T) {
	t.Parallel()
	s := newSiteOf(t, shape{providers: 6, copies: 6, files: 1, size: 20_000}, "--epoch", "2s", "--param", "rerun_percent=100")
	files := map[string][]byte{"large": stripetest.Bytes(1, 9<<20), "tiny": []byte("tiny"), "text": bytes.Repeat([]byte("one two\n"), 100_000)}
	s.check(os.Mkdir(s.path("coded"), 0o755))
	for name, data := range files {
		s.check(os.WriteFile(s.path("coded", name), data, 0o644))
	}
	s.run("archive", "import", "coded")
	s.run("archive", "place", "--code", "3-of-6", "--folder", "coded")
	s.run("archive", "publish", "coded")

	const genesis = "--genesis=archive/genesis.json"
	s.run("keys", "provider", "--name", "runner", "--out", "runner", "--url", "http://"+s.host("runner")+":7500", "--runs-jobs")
	s.run("keys", "client", "--name", "lab", "--out", "lab")
	s.start("runner", ":7500", "provider", "serve", "--dir", "runner", "--key", "runner.key", genesis, "--jobs", "1", "--state", "runner-state")
	s.run("archive", "add", "runner.json", "lab.json")
	s.run("archive", "place", "--copies", "7", "--folder", "files")
	var large *client.Item
	s.until("all shards and the runner pass", func(v *client.Verdict, _ *client.Table) bool {
		large, _ = v.Item(t.Context(), content.ID(files["large"]))
		runner, _ := v.ProviderNamed(t.Context(), "runner")
		return large != nil && len(large.Stripes) == 1 && large.Stripes[0].Passing() == 6 && runner != nil && runner.TakesJobs() && len(v.Charter().Clients) > 0
	})
	holderOf := func(shard int) string { return large.Stripes[0].Shards[shard].Holders[0].Provider.Name }
	s.kill(holderOf(0), holderOf(1), holderOf(4))

	s.run("restore", "coded", "restored")
	s.start("gateway", ":7900", "gateway", genesis, "--s3-listen", s.host("gateway")+":7901")
	for name, data := range files {
		middle := len(data) / 2
		for how, got := range map[string][]byte{
			"get":         []byte(s.run("get", content.ID(data).String(), genesis)),
			"restore":     must(os.ReadFile(s.path("restored", name))),
			"the gateway": s.fetch("gateway", ":7900/files/coded/"+name, ""),
			"S3":          append(s.fetch("gateway", ":7901/coded/"+name, fmt.Sprintf("bytes=0-%d", middle-1)), s.fetch("gateway", ":7901/coded/"+name, fmt.Sprintf("bytes=%d-", middle))...),
		} {
			if !bytes.Equal(got, data) {
				t.Errorf("%s gives other bytes for %s", how, name)
			}
		}
	}

	s.kill("a0")
	s.startAuditor("a0", "--metrics", s.host("a0")+":7402")
	s.check(os.WriteFile(s.path("count.wasm"), job.WordCount, 0o644))
	reran := regexp.MustCompile(`(?m)^auditmesh_reruns_total [1-9]`)
	table := s.until("an auditor has run a job again, and the margin is used up", func(v *client.Verdict, _ *client.Table) bool {
		if out := s.run("job", "run", "count.wasm", content.ID(files["text"]).String(), genesis, "--key", "lab.key"); out != "100000 200000 800000\n" {
			t.Fatalf("the job printed %q", out)
		}
		margin, _ := must(v.Item(t.Context(), large.ID)).Margin()
		return margin == 0 && reran.Match(s.fetch("a0", ":7402/metrics", ""))
	})
	if len(table.WrongJobs)+len(table.JobPay) > 0 {
		t.Errorf("the verdict has the wrong jobs %v, and holds %v", table.WrongJobs, table.JobPay)
	}
	shown := s.run("show", "item", large.ID.String(), genesis, "--evidence", "item.json")
	for _, text := range []string{shown, s.run("check", "item.json", genesis)} {
		if !strings.Contains(text, "no further shard may fail") || !regexp.MustCompile(`(?m)^4 +`+holderOf(4)+` +(provider-failed|disputed)`).MatchString(text) {
			t.Errorf("the item is shown as\n%s", text)
		}
	}
	t.Log(shown)

	s.kill(holderOf(2))
	s.refused("too few shards", "get", large.ID.String(), genesis, "-o", "got")
}

// fetch returns the body of an answer that must be a success.
func (s *site) fetch(name, portAndPath, byteRange string) []byte {
	s.Helper()
	request := must(http.NewRequestWithContext(s.Context(), http.MethodGet, "http://"+s.host(name)+portAndPath, nil))
	if byteRange != "" {
		request.Header.Set("Range", byteRange)
	}
	answer, err := http.DefaultClient.Do(request)
	s.check(err)
	defer answer.Body.Close()
	body := must(io.ReadAll(answer.Body))
	if answer.StatusCode/100 != 2 {
		s.Fatalf("%s: %s: %s", portAndPath, answer.Status, body)
	}
	return body
}
