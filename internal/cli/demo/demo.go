// Package demo runs a small mesh on one machine, damages it, and shows the
// verdict. Every party is a separate process, set up by the same commands that
// its operator would type.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/auditmesh/auditmesh/client"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/publish/explorer"
	"github.com/auditmesh/auditmesh/internal/system/userconfig"
)

const (
	auditors  = 7
	providers = 8
	copies    = 3
	// The files lie in stripes with a shard at each provider, of which any needed suffice.
	needed = 4
	epoch  = 6 * time.Second
	grace  = 2 * time.Second
	// runs gives each provider 700 challenges an epoch, which two cores manage.
	runs = 70
	// patience is how long any one wait may take before the demo gives up.
	patience = 45 * time.Second
)

// Options says what to show.
type Options struct {
	// Program is the path of the auditmesh executable.
	Program string
	// From is a folder of files to store. It is only read. Empty means samples.
	From string
	// KeepRunning leaves the mesh up at the end, until the context ends.
	KeepRunning bool
	// Out gets the story.
	Out io.Writer
	// Shown, if not nil, is called once the story is told.
	Shown func(Summary) error
}

// Summary is what the demo did and saw.
type Summary struct {
	Dir      string   `json:"dir"` // removed when the demo ends
	Auditors []string `json:"auditors"`
	Gateway  string   `json:"gateway"`
	S3       string   `json:"s3"` // the gateway's endpoint

	Suspended string      `json:"suspended"` // for a while
	Borrower  string      `json:"borrower"`  // convicted, and then pardoned
	Item      mesh.ItemID `json:"item"`
	Corrupted string      `json:"corrupted_at"`
	Emptied   string      `json:"emptied"`
	Killed    string      `json:"killed"`

	Epoch mesh.Epoch `json:"epoch"`
	Root  mesh.Hash  `json:"root"`
	// LossFound is false if no challenge has met the corrupted copy yet, which
	// takes long among very many files.
	LossFound bool `json:"loss_found"`
}

type demo struct {
	Options
	*stage
	auditors, providers []*party
	from                string // the imported folder
	files               []names.File
	// uploadFlags are a provider's until the mesh is founded.
	uploadFlags []string
	client      *client.Client
	summary     Summary
}

// Run tells the story. It leaves no process or file behind, however it ends.
func Run(ctx context.Context, o Options) (err error) {
	dir, err := os.MkdirTemp("", "auditmesh-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	d := &demo{Options: o, stage: newStage(ctx, o.Program, dir, o.Out), summary: Summary{Dir: dir}}
	defer d.close()

	for _, act := range []func() error{d.enrol, d.store, d.readFromFew, d.addCopies, d.found, d.firstVerdict, d.outage, d.borrow, d.damage, d.secondVerdict, d.use, d.serve} {
		if err := act(); err != nil {
			if ctx.Err() != nil {
				return errors.New("interrupted")
			}
			return cmp.Or(context.Cause(d.ctx), err) // a daemon that ended explains the rest
		}
	}
	if o.KeepRunning {
		d.handOver()
		if err := d.suggest(); err != nil {
			return err
		}
	}
	if o.Shown != nil {
		if err := o.Shown(d.summary); err != nil {
			return err
		}
	}
	if o.KeepRunning {
		<-ctx.Done()
	}
	d.say("\nStopping every process.")
	return nil
}

func (d *demo) suggest() error {
	bin := filepath.Join(d.dir, "bin")
	if err := errors.Join(os.Mkdir(bin, 0o700), os.Symlink(d.Program, filepath.Join(bin, "auditmesh"))); err != nil {
		return err
	}
	d.heading("The mesh is still running. In another terminal:")
	s := d.summary
	for _, line := range []string{
		fmt.Sprintf(`cd %s && export PATH="$PWD/bin:$PATH" AUDITMESH_STATE="$PWD/%s" %s="$PWD/%s"`, quote(d.dir), stateDir, userconfig.Variable, ConfigDir),
		"auditmesh verdict",
		"auditmesh status " + s.Auditors[0],
		"auditmesh show providers",
		"auditmesh explain " + s.Emptied,
		fmt.Sprintf("auditmesh explain %s %s", s.Corrupted, s.Item),
		"auditmesh archive files",
		fmt.Sprintf("auditmesh get %s -o copy", s.Item),
		fmt.Sprintf("curl -f %s/items/%s -o copy", s.Gateway, s.Item),
		"auditmesh verify",
	} {
		d.say("  %s", line)
	}
	d.say("\nOr in a browser, which checks it all for itself: %s/%s", s.Auditors[0], explorer.Path)
	d.say("The files are at %s, and in the bucket %q of the S3 endpoint %s.", d.filesURL(), publishedAs, s.S3)
	d.say("\nLogs are in %s. Press Ctrl-C here to stop the mesh and delete its files.", filepath.Join(d.dir, logsDir))
	return nil
}
