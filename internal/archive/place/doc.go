// Package place adds copies of items and gives them up, for place, move, repair and release.
package place
