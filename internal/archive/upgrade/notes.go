package upgrade

import (
	"context"
	"errors"
	"io/fs"
)

// notesStep removes the files in which earlier releases noted a choice of rules, or a raise that they made by themselves.
var notesStep = step{name: "the folder", finish: func(_ context.Context, r *run) error {
	for _, name := range []string{"rules.json", "raised.json"} {
		if err := r.Archive.RemoveNote(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}}
