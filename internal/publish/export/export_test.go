package export

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/auditmesh/auditmesh/internal/format/verdict"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

var names = []string{"plain", "007", "1e5", "true", `a "quoted", name`, "<b>ünï</b> 名前", "=1+1", " =cmd()", "+1", "-1", "@x", "＝1", "'=1"}

func awkward() []Provider {
	var rows []verdict.ProviderRow
	for i, name := range names {
		rows = append(rows, verdict.ProviderRow{ID: mesh.ProviderID(i), Name: name, Standing: verdict.FailedRate, PassingBytes: 1<<62 + 1, Disputed: true})
	}
	return Providers(12, rows, make([]uint64, len(rows)), nil)
}

func written(t *testing.T, format Format, rows []Provider) []byte {
	var out bytes.Buffer
	if err := Write(&out, format, rows); err != nil {
		t.Fatal(err)
	}
	return out.Bytes()
}

func TestCSVKeepsTextAsTextAndRunsNoFormula(t *testing.T) {
	data := written(t, CSV, awkward())
	records, err := csv.NewReader(bytes.NewReader(data)).ReadAll()
	if err != nil || len(records) != 1+len(names) {
		t.Fatalf("%d records, %v", len(records), err)
	}
	for i, record := range records[1:] {
		cell := record[slices.Index(records[0], "name")]
		if strings.TrimPrefix(cell, "'") != names[i] || strings.HasPrefix(cell, "'") != (i >= slices.Index(names, "=1+1")) {
			t.Errorf("%q became %q", names[i], cell)
		}
	}
	if want := `12,1,"007","","","",false,false,"failed-rate",true,false,0,0,0,0,4611686018427387905,`; !bytes.Contains(data, []byte(want)) {
		t.Errorf("no %s in:\n%s", want, data)
	}
}

func TestJSONLinesAndParquetRoundTrip(t *testing.T) {
	for _, want := range [][]Provider{awkward(), nil} {
		var fromLines []Provider
		for line := range bytes.Lines(written(t, JSONLines, want)) {
			var row Provider
			if err := json.Unmarshal(line, &row); err != nil {
				t.Fatal(err)
			}
			fromLines = append(fromLines, row)
		}
		file := written(t, Parquet, want)
		fromParquet, err := parquet.Read[Provider](bytes.NewReader(file), int64(len(file)))
		if err != nil || !slices.Equal(fromLines, want) || !slices.Equal(fromParquet, want) {
			t.Errorf("got %v and %v, %v", fromLines, fromParquet, err)
		}
	}
}

// A column that is added to a row, or put in the wrong place, must not go unnoticed.
func TestEveryFieldOfARowIsExportedUnderItsOwnName(t *testing.T) {
	var provider verdict.ProviderRow
	var auditor verdict.AuditorRow
	for _, row := range []reflect.Value{reflect.ValueOf(&provider).Elem(), reflect.ValueOf(&auditor).Elem()} {
		for i := range row.NumField() {
			if f := row.Field(i); f.CanUint() {
				f.SetUint(uint64(i + 1))
			} else if f.Kind() == reflect.String {
				f.SetString(row.Type().Field(i).Name)
			}
		}
	}
	provider.Key[0] = 1
	fields := func(v any) (m map[string]any) {
		data, _ := json.Marshal(v)
		_ = json.Unmarshal(data, &m)
		for _, name := range []string{"epoch", "first_run", "runs"} { // positions in a batch mean nothing in a spreadsheet
			delete(m, name)
		}
		return m
	}
	withHeld := struct {
		verdict.ProviderRow
		Held     uint64 `json:"held"`
		JobShare uint64 `json:"held_job_share"`
		HeldJobs uint32 `json:"held_jobs"`
		Forfeits bool   `json:"forfeits_jobs"`
	}{provider, 99, 98, 97, true}
	jobs := verdict.JobPays{provider.ID: {Share: 98, Jobs: 97, Forfeits: true}}
	for _, pair := range [][2]any{{withHeld, Providers(1, []verdict.ProviderRow{provider}, []uint64{99}, jobs)[0]}, {auditor, Auditors(1, []verdict.AuditorRow{auditor})[0]}} {
		if want, got := fields(pair[0]), fields(pair[1]); !reflect.DeepEqual(got, want) {
			t.Errorf("got  %v\nwant %v", got, want)
		}
	}
}

type fullDisk struct{}

func (fullDisk) Write([]byte) (int, error) { return 0, os.ErrClosed }

func TestAFailedWriteIsReported(t *testing.T) {
	for _, format := range []Format{CSV, JSONLines, Parquet} {
		if err := Write(fullDisk{}, format, awkward()); !errors.Is(err, os.ErrClosed) {
			t.Errorf("%s: %v", format, err)
		}
	}
}

func TestParquetUsesOnlyEncodingsThatEveryReaderHas(t *testing.T) {
	data := written(t, Parquet, []Provider{{Name: "attic"}})
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	for _, column := range file.Metadata().RowGroups[0].Columns {
		for _, encoding := range column.MetaData.Encoding {
			if name := encoding.String(); name != "PLAIN" && name != "RLE" {
				t.Errorf("%v is %s", column.MetaData.PathInSchema, name)
			}
		}
	}
}
