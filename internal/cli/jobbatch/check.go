package jobbatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/cli/exit"
)

// CheckOptions are the flags of 'job check'.
type CheckOptions struct {
	Out string
	// RerunPercent of the results that rest on providers are run again on this machine.
	RerunPercent float64
	// Key signs disputes. It is called only if there is one to make.
	Key func() (*client.Key, error)
	// Print, if not nil, gets the lines whose results stand.
	Print    io.Writer
	Progress func(string)
}

// A Report says which results of a batch stand.
type Report struct {
	Verdict client.Epoch `json:"verdict"`
	Jobs    int          `json:"jobs"`
	// Standing counts the results that stand. Of those, Failed did not exit with 0.
	Standing int `json:"standing"`
	Failed   int `json:"failed"`
	// RanHere, Confirmed and Single divide them by what they rest on: this machine, several providers, or one.
	RanHere   int `json:"ran_here"`
	Confirmed int `json:"confirmed"`
	Single    int `json:"single"`
	// Unsigned counts those of an earlier release, whose lines have no record to check.
	Unsigned int `json:"unsigned"`
	// NotRun counts the jobs of the list that have no line.
	NotRun int `json:"not_run"`
	// Rerun is how many jobs this check ran here, and Wrong how many of those gave another result.
	Rerun int `json:"rerun"`
	Wrong int `json:"wrong"`
	// SettledBy is the verdict up to which auditors may well convict a provider, if that is still to come.
	SettledBy client.Epoch `json:"settled_by,omitzero"`
	Problems  []Problem    `json:"problems"`
	// Strays are the files in the batch's --out-dir that belong to no result that stands.
	Strays   []string `json:"strays,omitempty"`
	Warnings []string `json:"warnings,omitempty"`
}

// A Problem is why one job has no result that stands.
type Problem struct {
	Entry
	Why string `json:"why"`
}

type check struct {
	CheckOptions
	client  *client.Client
	verdict *client.Verdict
	saved   savedBatch
	listed  roll // empty if an earlier release ran the batch
	folders jobFolders
	results *jobResults
	report  Report
	mu      sync.Mutex // guards results and report during re-runs
}

// Check compares a batch's results with their signed records and with the verdicts, and runs a share of them again.
// It writes to the results only to withdraw one that it has found wrong. An error that comes with a report means that the check is incomplete.
func Check(ctx context.Context, c *client.Client, o CheckOptions) (_ *Report, err error) {
	k := &check{CheckOptions: o, client: c, report: Report{Problems: []Problem{}}}
	if k.saved, err = loadSaved(o.Out); err != nil {
		return nil, err
	}
	out, outDir, err := locateBatch(o.Out, "", k.saved.OutDir)
	if err != nil {
		return nil, err
	}
	if k.results, err = readJobResults(out, k.saved.Confirm, o.RerunPercent > 0); err != nil {
		return nil, err
	}
	defer k.results.file.Close()
	k.listed = newRoll(k.saved.Listed)
	for _, e := range k.listed.displaced(k.results) {
		k.results.drop(e, whyDisplaced)
	}
	if outDir != "" {
		k.results.keepFilesIn(k.saved.OutDir)
	}
	if k.folders, err = newJobFolders(out, outDir); err != nil {
		return nil, err
	}
	if k.verdict, err = c.Latest(ctx); err == nil {
		err = k.verdict.Unconfirmed
	}
	if err != nil {
		return nil, fmt.Errorf("cannot tell whether a provider of these results has been convicted: %w", err)
	}
	var cheats knownCheats
	if err := errors.Join(k.verifyLines(ctx), k.applyCheats(ctx, &cheats)); err != nil {
		return nil, err
	}
	incomplete := k.rerunShare(ctx)
	if err := k.applyCheats(ctx, &cheats); err != nil {
		return nil, err
	}
	if err := k.dispute(ctx, &cheats); err != nil {
		k.report.Warnings = append(k.report.Warnings, err.Error())
	}
	k.summarize()
	k.report.Strays, err = k.folders.strays(maps.Values(k.results.standing))
	return &k.report, errors.Join(incomplete, err, cheats.gap(), k.checkListIsKnown(), k.print())
}

// checkListIsKnown fails if nothing says how many jobs the batch has. The releases whose lines have no records saved no list, so their results only get a warning.
func (k *check) checkListIsKnown() error {
	err := fmt.Errorf("cannot tell whether every job has run: %w, or run the batch again with all its flags", errNotSaved(k.Out))
	if k.saved.exists() {
		err = k.saved.checkIsOf(k.results, k.Out)
	} else if r := &k.report; r.Unsigned > 0 && r.Unsigned == r.Standing {
		r.Warnings, err = append(r.Warnings, err.Error()), nil
	}
	if err != nil {
		return exit.NegativeError(err)
	}
	return nil
}

// inOrder returns the results that stand, in the order of their lines.
func (k *check) inOrder() []jobResult {
	return slices.SortedFunc(maps.Values(k.results.standing), func(a, b jobResult) int { return cmp.Compare(a.line.at, b.line.at) })
}

func (k *check) verifyLines(ctx context.Context) error {
	signers := newSigners(k.client, k.verdict)
	for _, result := range k.inOrder() {
		line, err := k.results.lineAt(result.line)
		if err != nil {
			return err
		}
		why, err := verifyLine(ctx, line, signers)
		if err != nil {
			return err
		}
		if why != "" {
			k.results.drop(result.job, why+"; delete its line to have it run again")
		}
	}
	return nil
}

func (k *check) applyCheats(ctx context.Context, cheats *knownCheats) error {
	if err := cheats.learn(ctx, k.verdict, k.results.convictionsMatterFrom(), k.results.caught); err != nil {
		return fmt.Errorf("cannot tell whether a provider of these results has been convicted: %w", err)
	}
	for _, result := range k.results.standing {
		if why, found := cheats.against(result); found {
			k.results.drop(result.job, why.String())
		}
	}
	return nil
}

// rerunShare runs a random share of the results here. It goes on after a job that gives no result, and returns the first such error.
func (k *check) rerunShare(ctx context.Context) error {
	results := slices.DeleteFunc(k.inOrder(), func(r jobResult) bool { return r.ranHere })
	rand.Shuffle(len(results), reflect.Swapper(results))
	results = results[:min(len(results), int(math.Ceil(float64(len(results))*k.RerunPercent/100)))]
	if len(results) == 0 {
		return nil
	}
	j, err := k.saved.job(k.Out)
	if err != nil {
		return err
	}
	here, pace := newThisMachine(k.client), newPace(time.Now())
	defer here.Close()
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for _, result := range results {
		runs.Go(func() error {
			if err := k.rerun(ctx, here, result.job.job(j), result); err != nil {
				return fmt.Errorf("not every job could be run here; %s: %w", result.job, err)
			}
			k.mu.Lock()
			defer k.mu.Unlock()
			k.report.Rerun++
			k.Progress(fmt.Sprintf("%d of %d jobs have run here; %s", k.report.Rerun, len(results), pace.note(time.Now(), len(results)-k.report.Rerun)))
			return nil
		})
	}
	return runs.Wait()
}

func (k *check) rerun(ctx context.Context, here *thisMachine, j client.Job, result jobResult) error {
	line, err := k.results.lineAt(result.line)
	if err != nil {
		return err
	} else if len(line.Records) == 0 {
		return errors.New("an earlier release wrote its line, which has no record")
	}
	signed := line.Records[0].record
	j.Output = io.Discard
	own, err := here.run(ctx, j, signed.Job)
	if err != nil || own.Record.Result == signed.Result {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.report.Wrong++
	return errors.Join(k.results.withdraw(result, doubt{provider: signed.Provider, name: line.Provider}, line.Records, k.folders), k.results.sync())
}

func (k *check) dispute(ctx context.Context, cheats *knownCheats) error {
	if len(cheats.undisputed(k.verdict)) == 0 {
		return nil
	}
	key, err := k.Key()
	if err != nil {
		return fmt.Errorf("handing wrong results to auditors needs the batch's --key: %w", err)
	}
	return cheats.dispute(ctx, k.verdict, key)
}

func (k *check) summarize() {
	r := &k.report
	for _, result := range k.results.standing {
		switch {
		case result.ranHere:
			r.RanHere++
		case result.confirmed > 1:
			r.Confirmed++
		default:
			r.Single++
		}
		if result.failed {
			r.Failed++
		}
		if !result.ranHere && !result.signed {
			r.Unsigned++
		}
	}
	for _, name := range slices.Sorted(maps.Keys(k.results.lacking)) {
		if k.listed.names[name] || len(k.saved.Listed) == 0 {
			r.Problems = append(r.Problems, k.results.lacking[name])
		}
	}
	if count := len(k.results.lacking) - len(r.Problems); count > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d jobs that the batch's latest list lacks have no result", count))
	}
	r.Verdict, r.Standing = k.verdict.Epoch, len(k.results.standing)
	r.NotRun = max(k.listed.withoutLine(k.results), k.saved.Jobs-r.Standing-len(r.Problems))
	if count := k.listed.unlisted(k.results); count > 0 && len(k.saved.Listed) > 0 {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%d results are of jobs that the batch's latest list lacks", count))
	}
	r.Jobs = r.Standing + len(r.Problems) + r.NotRun
	if settled := k.results.settledBy(); settled > r.Verdict {
		r.SettledBy = settled
	}
}

func (k *check) print() error {
	if k.Print == nil {
		return nil
	}
	for _, result := range k.inOrder() {
		if _, err := io.Copy(k.Print, io.NewSectionReader(k.results.file, result.line.at, result.line.length)); err != nil {
			return err
		}
	}
	return nil
}
