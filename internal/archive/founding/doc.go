// Package founding makes a mesh's genesis from the archive's catalog.
package founding
