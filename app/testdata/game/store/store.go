// Package store has a collection and no operation.
package store

import "harbor/app"

// Queue has the name of one in package game.
var Queue = app.NewMap[uint64, string]("q")
