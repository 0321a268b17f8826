// Package deliver talks to the auditors for the archive: it checks that the folder is up to date,
// sends the signed changes, and raises the rules once every auditor knows the newest.
package deliver
