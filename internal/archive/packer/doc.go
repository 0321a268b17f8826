// Package packer stores items in stripes, for place, repair and the service.
//
// It finds the items that await a stripe and packs them in the order of their paths (gather.go). For each stripe it
//
//  1. copies the items to a temporary file, and checks their IDs (stage.go);
//  2. encodes that into a second file, which has all the shards (write.go);
//  3. saves a note of the shards and their holders (note.go), and uploads them (upload.go);
//  4. reads the stripe back from parity shards, and checks every item's ID again (check.go);
//  5. signs one change that lists the shards, the stripe and the items' layouts (sign.go).
//
// Nothing counts before step 5, and this package takes nothing out of the catalog, so a crash loses only work.
// The same items always give the same shards. The next run therefore finds in the note who has them already.
// If the stripe is never listed, its shards are recorded as strays, so that their holders can delete them (sweep.go).
package packer
