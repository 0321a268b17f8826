// Package health says what a verdict shows about the archive's copies. Like package
// plan, whose states it assigns, it has no sockets or clocks, and writes nothing.
package health
