package jobbatch

import (
	"bytes"
	"context"
	"encoding/hex"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/access/remote"
	"github.com/auditmesh/auditmesh/internal/format/job"
	"github.com/auditmesh/auditmesh/internal/system/spool"
)

// verifyLine returns why a line's result is not what its providers signed, or "" if it is or the line has no record.
// The line must be intact.
func verifyLine(ctx context.Context, line jobLine, signers *signers) (why string, _ error) {
	if len(line.Records) < line.Confirmed {
		return "its line has too few records", nil
	}
	var providers []client.ProviderID
	for _, signed := range line.Records {
		rec := signed.record
		valid, err := signers.signed(ctx, rec, line.Verdict)
		switch {
		case err != nil:
			return "", err
		case !valid:
			return "a record lacks its provider's signature, by any key that can still be looked up", nil
		case !line.describes(rec) || slices.Contains(providers, rec.Provider):
			return "a record is repeated, or is of another job", nil
		case rec.Result != line.Records[0].record.Result:
			return "its records differ", nil
		}
		providers = append(providers, rec.Provider)
	}
	return "", nil
}

// describes reports whether a record is of the line's job. A line with long arguments or no input may have a manifest of its own, which only a re-run compares.
func (line *jobLine) describes(rec client.JobRecord) bool {
	args := slices.Concat(line.Args, line.LineArgs)
	if !job.FitRecord(args) {
		return rec.Input == line.Input && len(rec.Args) == 0
	}
	return rec.Input == line.Input && slices.Equal(rec.Args, args) && (rec.Module == line.Module || line.NoInput)
}

// intact reports whether the line's result, as it now lies on disk, has the digest that the line states, if it states one.
func (line *jobLine) intact(resultsFolder string) (bool, error) {
	want, forms := line.Digest, []bool{true, false} // Only a record says whether the job had a folder.
	if len(line.Records) > 0 {
		first := line.Records[0].record
		want, forms = hex.EncodeToString(first.Result[:]), []bool{first.Features&job.HasManifest != 0}
	}
	if want == "" {
		return true, nil
	}
	for _, hasFolder := range forms {
		if digest, err := line.digest(resultsFolder, hasFolder); err != nil || hex.EncodeToString(digest[:]) == want {
			return err == nil, err
		}
	}
	return false, nil
}

// digest returns what a provider signs for the line's result.
func (line *jobLine) digest(resultsFolder string, hasFolder bool) (job.Digest, error) {
	result, err := line.signedResult()
	if err != nil {
		return job.Digest{}, err
	}
	whole := new(spool.Buffer)
	defer whole.Close()
	err = line.writeOutput(whole, resultsFolder)
	if err == nil && hasFolder && result.Status != job.OutputLimit {
		err = line.writeFolder(whole, resultsFolder)
	}
	if err != nil {
		return job.Digest{}, err
	}
	output, err := whole.Contents()
	if err != nil {
		return job.Digest{}, err
	}
	return result.DigestWith(output)
}

func (line *jobLine) writeOutput(w io.Writer, resultsFolder string) error {
	var output io.Reader = bytes.NewReader(line.OutputBase64)
	if line.Output != nil {
		output = strings.NewReader(*line.Output)
	} else if line.OutputFile != "" {
		file, err := os.Open(locate(resultsFolder, line.OutputFile))
		if err != nil {
			return err
		}
		defer file.Close()
		output = file
	}
	_, err := io.Copy(w, output)
	return err
}

func (line *jobLine) writeFolder(w io.Writer, resultsFolder string) error {
	var out []job.OutFile
	if line.Files != "" {
		files, err := readFolder(locate(resultsFolder, line.Files))
		if err != nil {
			return err
		}
		for _, f := range files {
			out = append(out, job.OutFile{Path: f.Name, Content: io.NewSectionReader(bytes.NewReader(f.Data), 0, int64(len(f.Data)))})
		}
	}
	return job.WriteFolder(w, out)
}

// signers looks up providers' keys. It downloads the table of each verdict once, since a large batch meets thousands of providers.
type signers struct {
	client *client.Client
	mesh   client.Hash
	latest *client.Verdict
	rows   map[client.Epoch][]client.Provider // empty for a verdict that is gone
}

func newSigners(c *client.Client, latest *client.Verdict) *signers {
	return &signers{c, c.Genesis().ID(), latest, map[client.Epoch][]client.Provider{}}
}

// signed reports whether a record's provider signed it, with its present key or that of the verdict which chose it.
func (s *signers) signed(ctx context.Context, rec client.JobRecord, chosenBy client.Epoch) (bool, error) {
	for _, epoch := range []client.Epoch{s.latest.Epoch, min(chosenBy, s.latest.Epoch)} {
		rows, known := s.rows[epoch]
		if !known {
			var err error
			if rows, err = s.fetch(ctx, epoch); err != nil && (epoch == s.latest.Epoch || !remote.Absent(err)) {
				return false, err
			}
			s.rows[epoch] = rows
		}
		if int(rec.Provider) < len(rows) && rec.VerifyProvider(s.mesh, rows[rec.Provider].Key) {
			return true, nil
		}
	}
	return false, nil
}

func (s *signers) fetch(ctx context.Context, epoch client.Epoch) ([]client.Provider, error) {
	v, err := s.client.At(ctx, epoch)
	if err != nil {
		return nil, err
	}
	table, err := v.Table(ctx)
	if err != nil {
		return nil, err
	}
	return table.Providers, nil
}
