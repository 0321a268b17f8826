// Package files reads a folder on disk into the archive, and writes it back.
package files
