package store

import "harbor/app"

// Shelves are meant to be three collections, but one call gives them one name.
var Shelves = func() (all [3]app.Map[uint64, string]) {
	for i := range all {
		all[i] = app.NewMap[uint64, string]("shelf")
	}
	return all
}()
