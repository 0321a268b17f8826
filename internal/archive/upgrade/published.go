package upgrade

import (
	"context"
	"errors"

	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/archive/publication"
	"github.com/auditmesh/auditmesh/internal/format/catalog"
)

// publishedStep moves the head of the published names to its record. From then on each published path keeps its bytes.
var publishedStep = step{
	name: "the published names",
	// An edit of an earlier release may replace files, so it must not reach readers after the switch.
	check: func(_ context.Context, r *run) error {
		_, newest, err := names.ReadersSee(r.Archive)
		if err == nil && !newest {
			err = errors.New("readers do not see the last edit of the published names; run 'archive place' with the earlier release")
		}
		return err
	},
	convert: func(_ context.Context, r *run, d *catalog.Draft) error {
		return publication.Upgrade(r.Archive.Version, d)
	},
}
