// Package archivetest gives tests an archive with real provider daemons.
package archivetest
