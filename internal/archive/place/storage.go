package place

import (
	"github.com/auditmesh/auditmesh/internal/archive"
	"github.com/auditmesh/auditmesh/internal/archive/health"
	"github.com/auditmesh/auditmesh/internal/mesh"
)

// StorageOf returns the judge of how well the items of the archive's version are stored, by a judge of their copies.
func StorageOf(a *archive.Archive, j *health.Judge) (*health.Storage, error) {
	stripes, err := Stripes(a, j.Health)
	if err == nil && j.Policy.Patience > 0 {
		stripes.Judge = stripes.Judge.Health.Judge(health.Policy{Patience: j.Policy.Patience})
	}
	return &health.Storage{Judge: j, Stripes: stripes}, err
}

// Lost returns a function that gives health.Grade.Lost for the items of the archive's version. It is safe for concurrent use.
func Lost(a *archive.Archive, h *health.Health) (func(mesh.ItemID) (bool, error), error) {
	storage, err := storageFor(a, WithOwnKnowledge(a, h), 1)
	return func(id mesh.ItemID) (bool, error) {
		it, listed, err := storage.Stripes.Version.Item(id)
		if !listed {
			return err == nil, err
		}
		grade, err := storage.Of(it)
		return grade.Lost, err
	}, err
}

// storageFor is StorageOf with the archive's patience, for items that are to have so many copies if they have no stripe.
func storageFor(a *archive.Archive, h *health.Health, copies int) (*health.Storage, error) {
	patience, err := lastPatience(a)
	if err != nil {
		return nil, err
	}
	return StorageOf(a, h.Judge(health.Policy{Copies: copies, Patience: patience, Coding: health.CodingOf(a.Version)}))
}
