// Package names keeps the manifest, which says which path held which item, and merges into it
// the encrypted copies of the manifest that providers store.
package names
