package main

import (
	"harbor/cli"
	"harbor/internal/sandbox/testdata/sampler"
)

func main() { cli.Main(sampler.Application) }
