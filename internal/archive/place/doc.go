// Package place adds copies of items and gives them up, for place, move, repair and release.
//
// Package plan makes the decisions, and this one carries them out. A command states an
// aim for each item (aim.go), and makes passes over the catalog until all are met (goal.go).
// It starts a task for each item that has none under way (launch.go). That has providers fetch
// copies (fetch.go) or uploads them (task.go), and verifies what a release must rely on (prove.go).
// It then takes the folder's lock, asks for the newest verdict, decides again, and signs (sign.go).
package place
