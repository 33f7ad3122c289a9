// This is the built-in items as its own next version, so that a ledger can move to it as a module.
package main

import (
	"harbor/apps/items"
	"harbor/cli"
)

func main() {
	items.Application.Version++
	cli.Main(items.Application)
}
