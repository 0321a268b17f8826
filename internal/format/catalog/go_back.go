package catalog

import "github.com/auditmesh/auditmesh/internal/mesh"

// GoBack moves the changes after seq to the folder "rivals".
func (s *Store) GoBack(seq uint64) error {
	return s.displace(mesh.CatalogRef{Seq: seq + 1}) // every change is a rival of the zero root
}
