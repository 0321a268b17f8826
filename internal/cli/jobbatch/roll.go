package jobbatch

import (
	"slices"
	"strings"
)

// A roll has the names of the jobs in a batch's latest list. Nobody signs a line's path, so only this ties it to an input.
type roll struct {
	names  map[string]bool
	labels map[string]bool
}

func newRoll(names []string) roll {
	r := roll{map[string]bool{}, map[string]bool{}}
	for _, name := range names {
		r.names[name], r.labels[labelOf(name)] = true, true
	}
	return r
}

// labelOf returns the part of an Entry's name that stands for its path and arguments.
func labelOf(name string) string { return name[strings.IndexByte(name, '-')+1:] }

// displaces reports whether the list has another input under a job's path, as when a published file has been corrected.
func (r roll) displaces(e Entry) bool {
	name := e.name()
	return e.Path != "" && !r.names[name] && r.labels[labelOf(name)]
}

// displaced returns the jobs that have a line, and whose path now names another input.
func (r roll) displaced(results *jobResults) (jobs []Entry) {
	for _, result := range results.standing {
		jobs = append(jobs, result.job)
	}
	for _, problem := range results.lacking {
		jobs = append(jobs, problem.Entry)
	}
	return slices.DeleteFunc(jobs, func(e Entry) bool { return !r.displaces(e) })
}

// withoutLine counts the listed jobs that have no line.
func (r roll) withoutLine(results *jobResults) (count int) {
	for name := range r.names {
		_, stands := results.standing[name]
		if _, lacks := results.lacking[name]; !stands && !lacks {
			count++
		}
	}
	return count
}

// unlisted counts the results that stand, and are of jobs that the list does not have.
func (r roll) unlisted(results *jobResults) (count int) {
	for name := range results.standing {
		if !r.names[name] {
			count++
		}
	}
	return count
}
