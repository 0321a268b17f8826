//go:build unix

package cli

// unixOnly is empty, since every command runs here.
var unixOnly []string
