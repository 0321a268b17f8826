package status

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/archive/names"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// placeWithin is how long an imported file may have no copy before a person is needed.
const placeWithin = 24 * time.Hour

// A DataSet is a folder's files, with their earlier versions.
type DataSet struct {
	// Folder ends in a slash. That of all data sets stands for the files that are in none of its folders.
	Folder string `json:"folder"`
	Bytes  uint64 `json:"bytes"`
	Counts
}

// dataSets groups files by the folders in the deepest folder that has them all.
type dataSets struct {
	top  string
	sets map[string]*DataSet
}

func (d *dataSets) add(path string, size uint64, level health.Level) {
	folder := path[:strings.LastIndexByte(path, '/')+1]
	if d.sets == nil {
		d.top, d.sets = folder, map[string]*DataSet{}
	}
	for !strings.HasPrefix(folder, d.top) { // all files so far then make one data set
		all := &DataSet{Folder: d.top}
		for _, set := range d.sets {
			all.Bytes += set.Bytes
			all.add(set.Counts)
		}
		d.sets, d.top = map[string]*DataSet{d.top: all}, d.top[:strings.LastIndexByte(d.top[:len(d.top)-1], '/')+1]
	}
	folder = folder[:len(d.top)+strings.IndexByte(folder[len(d.top):], '/')+1]
	if d.sets[folder] == nil {
		d.sets[folder] = &DataSet{Folder: folder}
	}
	d.sets[folder].Bytes += size
	*d.sets[folder].of(level)++
}

func (d *dataSets) worstFirst() (sets []DataSet) {
	for _, set := range d.sets {
		sets = append(sets, *set)
	}
	slices.SortFunc(sets, func(x, y DataSet) int {
		return cmp.Or(cmp.Compare(y.Unreadable, x.Unreadable), cmp.Compare(y.AtRisk, x.AtRisk), cmp.Compare(y.Repairing, x.Repairing), cmp.Compare(x.Folder, y.Folder))
	})
	return sets
}

func (s *Status) countFiles(a *archive.Archive, folder string, troubled map[mesh.ItemID]health.Level) error {
	var found dataSets
	err := names.Read(a, names.Newest, func(v names.View) error {
		return v.Under(folder, func(f names.File) error {
			if !f.IsRegular() {
				return nil
			}
			level, is := troubled[f.Item()]
			if !is {
				level = health.Stored
			}
			if level == health.Unplaced && s.Time.Sub(time.Unix(0, f.Imported)) > placeWithin {
				s.LongUnplaced++
			}
			found.add(f.Path, f.Size, level)
			return nil
		})
	})
	for _, set := range found.worstFirst() {
		s.DataSets.Add(set)
	}
	return err
}
