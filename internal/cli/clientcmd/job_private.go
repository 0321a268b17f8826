package clientcmd

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/auditmesh/auditmesh/internal/archive/guard"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/cli/archivecmd"
)

// checkNonePrivate fails if a local file that would go with the job lies in a private folder. Only the archive's folder knows those.
func (f *jobFlags) checkNonePrivate(cmd *cobra.Command, module string) error {
	if !archivecmd.HasFolder(cmd, f.folder) {
		return nil
	}
	var private *guard.Guard
	a, err := archivecmd.OpenFolder(cmd, f.folder)
	if err == nil {
		private, err = names.GuardOf(a)
	}
	if err != nil {
		return fmt.Errorf("the job is not sent, since the archive's private folders are unknown: %w", err)
	}
	sources := []string{module}
	if isPython(module) {
		sources = append(sources, f.python)
	}
	for _, flag := range f.files {
		_, source := splitMount(flag)
		sources = append(sources, source)
	}
	for _, source := range sources {
		if folder, group := privateFolderIn(private, source); group != "" {
			return fmt.Errorf("%s would go with the job, to anyone who asks for it, but %q is private to group %s; 'job run --local' sends nothing", source, folder, group)
		}
	}
	return nil
}

// privateFolderIn returns a private folder that a local source lies in or holds, with its group.
func privateFolderIn(private *guard.Guard, source string) (folder, group string) {
	if private.IsEmpty() || !isLocal(source) {
		return "", ""
	}
	folder, group = private.Around(source)
	top := guard.Resolve(source)
	_ = fs.WalkDir(os.DirFS(top), ".", func(path string, entry fs.DirEntry, unreadable error) error { // what cannot be read is not sent
		if group != "" {
			return fs.SkipAll
		} else if unreadable == nil {
			folder = filepath.Join(top, path)
			group = private.GroupAt(folder, entry.IsDir())
		}
		return nil
	})
	return folder, group
}
