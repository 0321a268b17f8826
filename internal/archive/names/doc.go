// Package names keeps the archive's names, which say what each path held when it was imported.
//
// The names have one history, which is part of the catalog. Each edit makes a snapshot: the root of a tree
// (see package nametree) in a log that only grows. The snapshots and the head that leads to them are encrypted
// records of the catalog (records.go). The log is cut into packs. A change carries its own new packs if
// they are small, and larger ones go to providers before the change is signed (sign.go).
//
// An edit is first saved as a draft in the archive's folder, and stays there until a verdict has adopted it.
// If the history turns out to lack it, it is made again on the newest snapshot (redo.go). Two histories are never joined.
//
// The files old_*.go read what earlier releases stored, and convert it once.
package names
