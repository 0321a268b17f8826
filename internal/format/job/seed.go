package job

import (
	"slices"

	"github.com/auditmesh/auditmesh/internal/mesh"
	"github.com/auditmesh/auditmesh/internal/mesh/wire"
)

// Seed returns the seed of a tagged job's random bytes. It depends only on the module, the input and
// the arguments, so that the same analysis gives the same result at any provider and on any day.
func (j Job) Seed() mesh.Hash {
	var args wire.Writer
	for _, arg := range j.Args {
		args.Text(arg)
	}
	return mesh.Sum("job seed", j.Module[:], j.Input[:], args.Buf)
}

// SeedOf is Seed for a job that has this manifest. It does not matter how the arguments are divided between the two.
func (m *Manifest) SeedOf(j Job) mesh.Hash {
	j.Module, j.Args = m.Seed, slices.Concat(m.Args, j.Args)
	return j.Seed()
}
