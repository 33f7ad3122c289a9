// This is harbor with sizes at which a test's states are large: every ledger is in pages, and little of it in memory.
package main

import (
	"harbor/cli"
	"harbor/internal/storage/largestate"
	"harbor/internal/storage/state"
)

func main() {
	largestate.Usual = largestate.Folder{OfferEvery: 50, Limits: state.Limits{CacheBytes: 512 << 10, DeltaBytes: 1 << 20}}
	cli.Main()
}
