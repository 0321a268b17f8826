// Package names keeps the archive's names, which say what each path held when it was imported.
//
// Each edit makes a snapshot: a tree (see package nametree) whose head is listed in the
// same change as its files. The archive's folder has a cache of the items that hold the trees.
//
// The files old_*.go read the manifest of earlier releases, which convert.go takes in once.
package names
