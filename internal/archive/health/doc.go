// Package health says what a verdict shows about the archive's copies.
package health
