// Package transfer reads items for the archive, from providers or from the imported files, and
// has the settings that its uploads and downloads share.
package transfer
