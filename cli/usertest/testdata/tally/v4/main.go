package main

import (
	"harbor/cli"
	"harbor/cli/usertest/testdata/tally"
)

func main() { cli.Main(tally.At(4)) }
