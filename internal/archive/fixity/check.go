package fixity

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditmesh/auditmesh/internal/access/fetch"
	"github.com/auditmesh/auditmesh/internal/access/shards"
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/place"
	"github.com/auditmesh/auditmesh/internal/archive/transfer"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// LogFile, in the archive's folder, has a line of JSON for each Check. It only grows.
const LogFile = "fixity-checks.jsonl"

// A Check is one whole read of an item: of each of its copies, and once through its stripes.
type Check struct {
	Item mesh.ItemID `json:"item"`
	Time time.Time   `json:"time"`
	// Intact counts the reads that gave every byte right.
	Intact int `json:"intact"`
	// Failed says which copies are damaged and not yet replaced, or that nothing gave the item.
	Failed string `json:"failed,omitempty"`
	// Remarks says which copies gave no answer, and which shards were damaged. A stripe is made to bear that.
	Remarks string `json:"remarks,omitempty"`
}

// lastChecks returns the newest Check of each wanted item. It passes over a line that a crash has cut short.
func lastChecks(a *archive.Archive, wanted func(mesh.ItemID) bool) (map[mesh.ItemID]*Check, error) {
	last := map[mesh.ItemID]*Check{}
	file, err := os.Open(a.Path(LogFile))
	if err != nil {
		return last, archive.IgnoreAbsent(err)
	}
	defer file.Close()
	for lines := bufio.NewReader(file); ; {
		line, err := lines.ReadBytes('\n')
		if c := new(Check); json.Unmarshal(line, c) == nil && wanted(c.Item) {
			last[c.Item] = c
		}
		if errors.Is(err, io.EOF) {
			return last, nil
		} else if err != nil {
			return nil, err
		}
	}
}

// Checking says how files are checked.
type Checking struct {
	Fetcher *fetch.Fetcher
	Health  *health.Health
	// Within spares the files that have passed a check so recently. So a run that was interrupted can go on.
	Within time.Duration
	// Parallel is how many files are read at once. The default goes by their size.
	Parallel int
	// ReportDamage, unless nil, tells the auditors of damage at an offset.
	ReportDamage func(context.Context, health.Placed, uint64)
	// Checked, if set, is called for each item that has been read, on any goroutine.
	Checked func()
}

// CheckAll reads some files whole, and logs the results. It notes any damage, so that repair replaces that copy.
func CheckAll(ctx context.Context, a *archive.Archive, files []names.File, how Checking) error {
	items, err := due(a, files, how.Within)
	if err != nil {
		return err
	}
	how.Health = place.WithOwnKnowledge(a, how.Health)
	c := &checker{Checking: how, archive: a}
	if c.policy, err = place.PolicyToJudge(a, health.Policy{}); err != nil {
		return err
	}
	if c.reader, err = transfer.NewReader(a, how.Fetcher, how.Health); err != nil {
		return err
	}
	c.fresh = c.reader.FreshShards()
	if c.log, err = os.OpenFile(a.Path(LogFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600); err != nil {
		return err
	}
	_, c.failure = c.log.WriteString("\n") // in case a crash has cut the last line short
	var bytes uint64
	for _, it := range items {
		bytes += it.Size
	}
	a.Expect(uint64(len(items)), bytes)
	defer a.Expect(0, 0)
	room := semaphore.NewWeighted(transfer.AtOnce(how.Parallel))
	var readers sync.WaitGroup
	for _, it := range items {
		weight := transfer.Weigh(how.Parallel, it.Size)
		if room.Acquire(ctx, weight) != nil {
			break
		}
		readers.Go(func() {
			defer room.Release(weight)
			if result := c.check(ctx, it); ctx.Err() == nil {
				c.record(result, it.Size)
				if how.Checked != nil {
					how.Checked()
				}
			}
		})
	}
	readers.Wait()
	return cmp.Or(ctx.Err(), errors.Join(c.failure, c.log.Sync(), c.log.Close()))
}

// due returns the items of some files, each once, less those that have passed a check lately.
func due(a *archive.Archive, files []names.File, within time.Duration) (items []catalog.Item, err error) {
	left := map[mesh.ItemID]bool{}
	for _, f := range files {
		left[f.Item()] = true
	}
	last, err := lastChecks(a, func(id mesh.ItemID) bool { return left[id] })
	if err != nil {
		return nil, err
	}
	for _, f := range files {
		id := f.Item()
		if c := last[id]; !left[id] || c != nil && c.Failed+c.Remarks == "" && a.Now().Sub(c.Time).Abs() < within {
			continue
		}
		it, _, err := a.Version.Item(id)
		if err != nil {
			return nil, err
		}
		it.ID, left[id] = id, false
		items = append(items, it)
	}
	return items, nil
}

type checker struct {
	Checking
	archive *archive.Archive
	reader  *transfer.Reader
	fresh   *shards.Reader
	policy  health.Policy

	mu           sync.Mutex
	log          *os.File
	failure      error
	items, bytes uint64
}

func (c *checker) record(result Check, size uint64) {
	line, _ := json.Marshal(result) // it is plain data
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.log.Write(append(line, '\n'))
	c.failure, c.items, c.bytes = cmp.Or(c.failure, err), c.items+1, c.bytes+size
	c.archive.Progress(c.items, c.bytes)
}

// findings collect what the reads of one item meet.
type findings struct {
	intact           int
	damaged, remarks []string
	// lost are the copies that were known to be damaged. They stay listed for a while after they are replaced.
	lost []string
}

func (c *checker) check(ctx context.Context, it catalog.Item) Check {
	var found findings
	for _, h := range it.Holders {
		if h.Due == 0 || c.Health.Finished(h) {
			c.checkCopy(ctx, it, h.Provider, &found)
		}
	}
	c.checkStripes(ctx, it, &found)
	if found.intact < c.policy.Wanted(it) {
		found.damaged = append(found.damaged, found.lost...)
	}
	result := Check{Item: it.ID, Time: c.archive.Now().UTC().Truncate(time.Second), Intact: found.intact}
	result.Failed, result.Remarks = strings.Join(found.damaged, "; "), strings.Join(found.remarks, "; ")
	if found.intact == 0 && it.ID != catalog.EmptyItem {
		result.Failed = cmp.Or(result.Failed, "nothing gave it whole")
	}
	return result
}

func (c *checker) checkCopy(ctx context.Context, it catalog.Item, holder mesh.ProviderID, found *findings) {
	p, placed := &c.reader.Version.Providers()[holder], health.Placed{Item: it.ID, Provider: holder}
	if c.Health.Lost[placed] || c.Health.Damaged[placed] {
		found.lost = append(found.lost, fmt.Sprintf("the copy at %q is lost, and not yet replaced", p.Name))
		return
	}
	switch failedAt, err := c.reader.Verify(ctx, p, it.ID, it.Size, 0, it.Size); {
	case err == nil:
		found.intact++
	case fetch.OutcomeOf(err) == mesh.BadData:
		found.damaged = append(found.damaged, fmt.Sprintf("the copy at %q is missing or wrong from byte %d", p.Name, failedAt))
		transfer.DamageNotes.Write(c.archive, placed, failedAt)
		if c.ReportDamage != nil {
			c.ReportDamage(ctx, placed, failedAt)
		}
	default:
		found.remarks = append(found.remarks, fmt.Sprintf("%q gave no answer", p.Name))
	}
}

func (c *checker) checkStripes(ctx context.Context, it catalog.Item, found *findings) {
	coded, err := shards.ItemIn(c.reader.Version, it.ID, it.Size, c.reader.Tier)
	if err == nil && len(coded.Layouts) == 0 {
		return
	}
	var shares []shards.Share
	if err == nil {
		shares, err = c.fresh.Item(ctx, coded, 0, it.Size, io.Discard)
		c.reader.NoteShares(shares)
	}
	for _, share := range shares {
		if share.Err != nil && fetch.OutcomeOf(share.Err) == mesh.BadData {
			found.remarks = append(found.remarks, fmt.Sprintf("shard %s at %q is missing or wrong from byte %d", share.ID, share.Name, share.FailedAt))
		}
	}
	if err != nil {
		found.remarks = append(found.remarks, "its stripes did not give it: "+err.Error())
	} else {
		found.intact++
	}
}
