package jobbatch

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/auditmesh/auditmesh/internal/format/job"
)

// open reads the batch's earlier results, and saves its job beside them.
func (b *jobBatch) open(list []Entry) (err error) {
	if _, err := os.Stat(b.Out); errors.Is(err, fs.ErrNotExist) { // The user is starting over.
		if err := os.Remove(b.Out + savedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	saved, err := loadSaved(b.Out)
	if err != nil {
		return err
	}
	// A forgotten flag must not leave the rest unconfirmed, or put their files elsewhere.
	given := b.Options
	b.Confirm = cmp.Or(b.Confirm, saved.Confirm, 1)
	out, dir, err := locateBatch(b.Out, b.OutDir, saved.OutDir)
	if err != nil {
		return err
	}
	if b.folders, err = newJobFolders(out, dir); err != nil {
		return err
	}
	if dir != "" { // A module has /out only if its job has a quota.
		b.job.DiskBytes = cmp.Or(b.job.DiskBytes, job.DefaultDiskBytes)
	}
	if err = b.openResults(saved); err != nil {
		return err
	}
	if err = b.checkRemembered(saved, given); err == nil {
		err = b.begin(list, saved)
	}
	if err != nil {
		return errors.Join(err, b.close())
	}
	return nil
}

// UndatedFiles says what a job lacks without client.Job.Dated.
const UndatedFiles = "a job sees no empty folders, and all its files have one time, so Python's filecmp calls any two of one size equal"

// openResults lets a batch that began before files had times go on with the job that it began with.
func (b *jobBatch) openResults(saved savedBatch) (err error) {
	b.results, err = openJobResults(b.folders.out, b.job, b.Confirm)
	if err == nil && b.results.hasLines() && saved.exists() { // The lines do not show it if only single jobs have a manifest.
		b.job.Dated = b.job.Dated && saved.Dated
	}
	if !errors.Is(err, errOtherProgram) || !b.job.Dated {
		return err
	}
	b.job.Dated = false
	if b.results, err = openJobResults(b.folders.out, b.job, b.Confirm); err == nil && b.job.Files != nil {
		b.Notice("warning: the batch goes on as it began: " + UndatedFiles + ". A batch with another --out does not.")
	}
	return err
}

// checkRemembered fails if the results have lost their saved flags, unless those that their lines show have been given again.
func (b *jobBatch) checkRemembered(saved savedBatch, given Options) error {
	if saved.exists() {
		return saved.checkIsOf(b.results, b.Out)
	}
	for _, result := range b.results.standing {
		top, _, _ := strings.Cut(result.folder, "/")
		switch {
		case given.Confirm == 0 && (result.confirmed > 1 || result.ranHere):
			return fmt.Errorf("%w, or give --confirm again", errNotSaved(b.Out))
		case given.OutDir == "" && result.folder != "" && path.Ext(top) != outputsSuffix:
			return fmt.Errorf("%w, or give --out-dir again", errNotSaved(b.Out))
		}
	}
	return nil
}

// begin takes the folder for the jobs' files, and makes a list the batch's own.
func (b *jobBatch) begin(list []Entry, saved savedBatch) (err error) {
	now := savedBatch{Jobs: len(list), Confirm: b.Confirm}
	for _, e := range list {
		now.Listed = append(now.Listed, e.name())
	}
	if b.folders.chosen() {
		if b.dirLock, err = b.folders.lock(); err != nil {
			return err
		}
		now.OutDir = b.folders.relative(b.folders.root)
		if b.results.keepFilesIn(now.OutDir) == 0 && (now.OutDir != saved.OutDir || saved.Unwritten) {
			written, err := b.folders.takeUnwritten(now.OutDir == saved.OutDir)
			if err != nil {
				return err
			}
			if now.Unwritten = !written; now.Unwritten {
				b.folders.beforeWrite = sync.OnceValue(b.folders.claim)
				b.folders.afterWrite = sync.OnceValue(func() error {
					now.Unwritten = false
					return now.save(b.Out, b.job)
				})
			}
		}
	}
	if err := now.save(b.Out, b.job); err != nil {
		return err
	}
	if err := b.folders.tidy(); err != nil {
		return err
	}
	if err := b.followList(newRoll(now.Listed)); err != nil {
		return err
	}
	entries := slices.Clone(list)
	for _, result := range b.results.standing {
		entries = append(entries, result.job)
	}
	b.folders.plan(slices.Values(entries))
	return nil
}

// followList takes back the results whose paths now name other inputs, since a second job would count those paths twice.
func (b *jobBatch) followList(listed roll) error {
	displaced := listed.displaced(b.results)
	if err := b.results.displace(displaced, b.folders); err != nil {
		return err
	}
	if len(displaced) > 0 {
		b.Notice(fmt.Sprintf("%d earlier jobs no longer count, since their paths now name other inputs.", len(displaced)))
	}
	if count := listed.unlisted(b.results); count > 0 {
		b.Notice(fmt.Sprintf("warning: %s also has %d results of jobs that this list lacks. They and their files stay.", b.Out, count))
	}
	return b.results.sync()
}

func (b *jobBatch) close() error {
	err := b.results.close()
	if b.dirLock != nil {
		err = errors.Join(err, b.dirLock.Close())
	}
	return err
}
