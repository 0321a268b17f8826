package cli

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/auditmesh/auditmesh/internal/cli/jobbatch"
	"github.com/auditmesh/auditmesh/internal/publish/publishtest"
)

const rightOutput = "1 2 8\n"

// checked runs 'job check', and returns its exit code and its report.
func (m *batchMesh) checked(flags ...string) (code int, report jobbatch.Report) {
	m.t.Helper()
	code, out := try(m.t, append(append([]string{"job", "check", m.path("out"), "--json", "--key", m.path("key")}, flags...), m.flags...)...)
	if err := json.NewDecoder(strings.NewReader(out[max(strings.Index(out, "{"), 0):])).Decode(&report); err != nil {
		m.t.Fatalf("%v:\n%s", err, out)
	}
	return code, report
}

// wrongResults returns for how many jobs the last line has an output that is not right.
func (m *batchMesh) wrongResults() (wrong int) {
	text, err := os.ReadFile(m.path("out"))
	m.check(err)
	last := map[string]string{}
	for text := range bytes.Lines(text) {
		var line struct {
			Args   []string `json:"line_args"`
			Output string
		}
		m.check(json.Unmarshal(text, &line))
		last[line.Args[0]] = line.Output
	}
	for _, output := range last {
		if output != "" && output != rightOutput {
			wrong++
		}
	}
	return wrong
}

func TestTwoColludersOutvoteNobodyAndAreDisputed(t *testing.T) {
	m := newBatchMeshOf(t, 30, 5)
	m.lies[0].Store(true)
	m.lies[1].Store(true)
	if code, out := m.batch("--confirm", "3"); code != 0 || m.wrongResults() > 0 || !strings.Contains(out, "gave a wrong result") {
		t.Fatalf("it exits with %d, has %d wrong results, and says:\n%s", code, m.wrongResults(), out)
	}
	for p := range m.disputes {
		if m.disputes[p].Load() > 0 != (p < 2) {
			t.Errorf("auditors got %d disputes about provider %d", m.disputes[p].Load(), p)
		}
	}
	if code, r := m.checked(); code != 0 || r.RanHere == 0 || r.RanHere+r.Confirmed != 30 {
		t.Errorf("the check exits with %d, and reports %+v", code, r)
	}
}

// The colluders have made the others fail, as they could by withholding the input.
func TestColludersThatAloneAnswerAreNotEnough(t *testing.T) {
	m := newBatchMeshOf(t, 1, 6)
	for p := range 6 {
		m.lies[p].Store(p < 2)
		m.refuses[p].Store(p >= 2)
	}
	fooled := 0
	for range 30 {
		m.check(os.RemoveAll(m.path("out")))
		if code, out := m.batch("--confirm", "2"); code != 0 {
			t.Fatalf("it exits with %d, and says:\n%s", code, out)
		}
		fooled += m.wrongResults()
	}
	if fooled > 14 { // They are the first two once in 15 times, so this has a chance of under 1 in 10⁹.
		t.Errorf("%d of 30 results are wrong", fooled)
	}
}

func TestARerunFindsAWrongResultAndTheBatchReplacesAllOfThatProvider(t *testing.T) {
	m := newBatchMesh(t, 10)
	m.lies[0].Store(true)
	m.refuses[1].Store(true)
	if code, out := m.batch(); code != 0 || m.wrongResults() != 10 {
		t.Fatalf("it exits with %d, and says:\n%s", code, out)
	}
	m.refuses[1].Store(false)
	if code, r := m.checked(); code != 0 || r.Single != 10 || r.SettledBy == 0 {
		t.Errorf("the first check exits with %d, and reports %+v", code, r)
	}
	if code, r := m.checked("--rerun", "10"); code != 3 || r.Rerun != 1 || r.Wrong != 1 || len(r.Problems) != 10 || m.disputes[0].Load() == 0 {
		t.Errorf("the re-run exits with %d, makes %d disputes, and reports %+v", code, m.disputes[0].Load(), r)
	}
	if code, out := m.batch(); code != 0 || m.wrongResults() > 0 || m.sources()[m.name(1)] != 10 {
		t.Errorf("the batch then exits with %d, and says:\n%s", code, out)
	}
	if code, r := m.checked("--rerun", "100"); code != 0 || r.Rerun != 10 || r.Wrong != 0 {
		t.Errorf("the last check exits with %d, and reports %+v", code, r)
	}
}

func TestACheckSeesALaterConvictionAndAnAlteredLine(t *testing.T) {
	m := newBatchMeshOf(t, 3, 3)
	if code, out := m.batch(); code != 0 {
		t.Fatal(out)
	}
	if code, out := m.batch("--confirm", "3"); code != 0 || !strings.Contains(out, "3 were confirmed by 3 providers") {
		t.Fatalf("asked to confirm its results, it exits with %d, and says:\n%s", code, out)
	}
	text, err := os.ReadFile(m.path("out"))
	m.check(err)
	for from, to := range map[string]string{`"1 2 8`: `"1 2 9`, `"exit_code":0`: `"exit_code":1`, `"confirmed":3`: `"confirmed":4`, `"line_args":["`: `"line_args":["x`} {
		m.check(os.WriteFile(m.path("out"), bytes.ReplaceAll(text, []byte(from), []byte(to)), 0o600))
		if code, r := m.checked(); code != 3 || r.Standing != 0 {
			t.Errorf("with %s it exits with %d, and reports %+v", to, code, r)
		}
	}
	m.check(os.WriteFile(m.path("out"), append(text, `{"input":"12`...), 0o600)) // as while a batch writes
	if code, r := m.checked(); code != 0 || r.Confirmed != 3 {
		t.Errorf("it exits with %d, and reports %+v", code, r)
	}
	m.convict()
	if code, r := m.checked(); code != 3 || len(r.Problems) != 3 || !strings.Contains(r.Problems[0].Why, "convicted "+m.name(0)) {
		t.Errorf("after a conviction it exits with %d, and reports %+v", code, r)
	}
	if after, _ := os.ReadFile(m.path("out")); !bytes.HasSuffix(after, []byte(`"12`)) {
		t.Error("the check has changed the results")
	}
}

func TestAWrongResultThatIsFoundADayLaterIsStillDisputed(t *testing.T) {
	m := newBatchMesh(t, 1)
	m.lies[0].Store(true)
	m.refuses[1].Store(true)
	if code, out := m.batch(); code != 0 {
		t.Fatal(out)
	}
	for range 24 {
		m.Close(publishtest.Epoch{})
	}
	if code, r := m.checked("--rerun", "100"); code != 3 || r.Wrong != 1 || m.disputes[0].Load() == 0 {
		t.Errorf("the check exits with %d, makes %d disputes, and reports %+v", code, m.disputes[0].Load(), r)
	}
}
